# WRONG-80: an earlier app's resumption undid its own leave

**Found by.** A developer, who reran the scripts of [LOSS-8](bug-LOSS-8-replaced-instance-leaves.md) on a loaded machine.

**Symptom.** A relaunched app on libcuckoo of f00763d left as its link returned. In 18 of 72 rooms it ended with `CUCKOO_OK` but kept its seat for 60 s, so a take that began
meanwhile would stay incomplete.

**Cause.** That library sends its leave while a resumption is in flight. The leave is ambiguous, and so applied with `is_resumable`. The resumption then took the seat again.

**Fix.** A resumption carries the room time at which it was made. If that is at most 300 ms after a resumable leave, it gets `unavailable`. A run that has left sends no other, and
any other run does.

**Cost.** A successor whose resumption was in flight needs one more attempt. If its estimate of the room clock is far behind, it waits for up to 30 s.

**Tests.** `AnonymousLeaveTest.ResumptionThatWasInFlightDoesNotUndoTheLeave`, `tests/repro/client/previous_library_leave_after_relaunch.py`.

**Rejected.** Refusing every resumption for 3 s would silence a listening successor for that long. Refusing only the first would admit its copy through another coordinator.
