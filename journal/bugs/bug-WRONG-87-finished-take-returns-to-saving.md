# WRONG-87: a take that was read as finished was later read as saving

**Found by.** An independent tester, recorded histories.

**Symptom.** With slow syncs of etcd and all mixers killed, a take was `finished`, 20 s later `saving`, and then `finished` again (S9).

**Cause.** The room's record decided if it was readable, and the stores otherwise. They disagree from the seal until the mixer's next commit.

**Fix.** Once the record shows that a seal has begun, the stores decide, for a room's list too. A read that finds the manifest first waits up to 1.5 s for that commit, so that
without a fault a finished take still has its event and can be erased.

**Cost.** A read of the stores for a take that is being sealed. It gets 503 instead of `saving` while they are unavailable.

**Tests.** `TakeApiTest.TakeWhoseMixerDiedAfterTheSealHasOneStateWithAndWithoutEtcd`, `tests/repro/known/finished_take_returns_to_saving.py`.

**Regressions.** An independent tester of the fixes found two.

| Symptom | Cause | Fix | Tests |
|---|---|---|---|
| A take that was deleted before its mixer's commit was read and listed as `saving` | The stores' `not_found` was taken for "not sealed yet" | The reader asks whether the take is deleted, or lacks only the named revision | `TakeApiTest.DeletedTakeIsNotFoundWhileItsRoomRecordListsIt`, `deleted_take_returns_to_saving.py` |
| `take export` failed at once if two stores were down for 8 s at the song's stop | The new 503 ended its wait | It prints the error and retries within its 40 s | `CliTest.test_export_retries_an_unavailable_take`, `export_fails_while_stores_restart.py` |

They cost up to two more reads of the stores for a take that is being sealed.
An export retries only once some coordinator has answered it; without that condition, a wrong address took 40 s to fail (`CliTest.test_export_does_not_retry_without_a_coordinator`).
