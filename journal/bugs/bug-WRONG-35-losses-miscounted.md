# WRONG-35: losses were counted repeatedly, or against a good take

**Found by.** Independent tester, clients

**Symptom.** Three upload calls each counted the same 22 damaged frames. `cuckoo sing` exited with 1 after a complete
take, because an earlier run's take was deleted.

**Cause.** Every recovery counted the missing frames. The exit status was the session's result, which includes earlier
runs' losses.

**Fix.** The checkpoint carries the count, which is reported when the log's last frame is settled. `sing` and `listen`
log an earlier run's loss as a warning; libcuckoo still reports it.

**Cost.** Two checkpoint fields.

**Tests.** `SpoolTest.EachLostFrameIsCountedByOneLaunch`,
`RealProcessSpoolTest.SingSucceedsAlthoughAnEarlierRunsTakeIsDeleted`,
`tests/repro/client/loss_counted_on_every_call.py`, `tests/repro/client/sing_after_deleted_take.py`.

**Rejected and remaining.** The first version reported at the first recovery. That still ended the guide's loop while
intact frames were unsaved.
