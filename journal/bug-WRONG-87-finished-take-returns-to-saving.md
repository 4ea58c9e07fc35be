# WRONG-87: a take that was read as finished was later read as saving

**Found by.** An independent tester, recorded histories.

**Symptom.** With slow syncs of etcd and all mixers killed, a take was `finished`, 20 s later `saving`, and then `finished` again (S9).

**Cause.** The room's record decided if it was readable, and the stores otherwise. They disagree from the seal until the mixer's next commit.

**Fix.** Once the record shows that a seal has begun, the stores decide, for a room's list too. A read that finds the manifest first waits up to 1.5 s for that commit, so that
without a fault a finished take still has its event and can be erased.

**Cost.** A read of the stores for a take that is being sealed. It gets 503 instead of `saving` while they are unavailable.

**Tests.** `TakeApiTest.TakeWhoseMixerDiedAfterTheSealHasOneStateWithAndWithoutEtcd`, `tests/repro/known/finished_take_returns_to_saving.py`.
