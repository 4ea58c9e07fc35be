# CHECK-346: tests that the fixes of the stores' trust and of missed audio made less strict (open)

**Found by.** Three independent testers, who read every changed test.

| Test | What it no longer detects |
|---|---|
| `SimulatedCluster::accept_losses()` | After the first disk fault or recovery it accepts any store's loss, so no whole-system seed fails at a needless wait for an operator. `UncheckedDisk.*` checks that for fixed cases |
| `SlowRandomFaults` | It accepts the damaged store's loss without checking that one was due |
| `waitForTake` and `leaveRoom` in `tests/browser` | Frames that are falsely declared as missed. They accept them because a busy machine stalls a browser's audio |
| `stop_audio` in `tests/regression/support/programs/app.c` | It mutes first, so no spool test stops an unmuted device |
| `models/mix_save.pml` | It runs 3 savers with 1 attempt and 2 with 3, and no longer 3 with 2 |
| `ArchiveUpload.MakesTheRevisionThatTheStoresWould` | It compares the restored take's manifest and one stem, and not every answer |
| `Removal.DeletedTakeLeavesEveryDisk*` | It reads only after the accepted loss |
| `websocket_server_test`, `test_restored_etcd.py` | The timed reload of a certificate; the event of a take that no store knows |

Two tests of `cuckoo up` with a lost store directory gained the operator's step, and now also require the wait and its message. No second reader has checked that.

**Next step.** The simulated operator should accept a loss only where the run's faults require one, and a browser test should compare missed frames with the stalls that it observed.
