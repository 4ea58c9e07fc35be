# CHECK-8: three changes made the harness looser than at f00763d (fixed)

**Found by.** An independent reviewer of the changed tests.

| Change | What could pass | Fix | Test |
|---|---|---|---|
| Unfinished takes got more time, so that they are read back | The 30 s of `all_saved` count from the last acknowledgement, so one in that time excused the take | The take is still read, but the history has no finish time for it | `PlantedBug.AcknowledgementsAfterTheSealingPeriodDoNotExcuseALateTake` |
| A recovered spool log could have any instance id, because a run that is killed during its join had no recorder | A spool that corrupts the id | The recorder is registered at the join request, and an unknown id throws | `AppSpoolTest.RecoveryThrowsOnAnInstanceIdThatNoRunUsed` |
| `is_offline()` followed a scripted outage at once. The harness fails those requests before the HTTP layer, which therefore never noticed them | A client that relies on knowledge that no device has | It follows the outcome of the last request, as in libcuckoo | `ClientNetworkTest.OnlyTheOutcomeOfARequestRevealsAnOutageAndItsEnd` |

**Cost.** The report's `finish_latency_ms` omits such a late take, as it did at f00763d.

**Unchanged.** In a scripted outage a request fails after the link's delay, like one without a route. A real one can also wait for its timeout (MISS-9).
