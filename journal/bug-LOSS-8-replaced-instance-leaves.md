# LOSS-8: a replaced app's leave unseated its successor

**Found by.** Independent testers, clients and mixers

**Symptom.** A user moved to a second device and closed the app on the first. The second lost its seat and the rest of
the song.

**Cause.** A command named the user, and not the run of the app that sent it.

**Fix.** Clients send `Instance-Id` with each command. While another run has the seat, a leave gets 409, like a repeated
leave, and any other command 403. That also keeps a replaced run from unmuting its successor or stopping the song.

**Cost.** A new optional header. It is not in the body, because earlier coordinators reject unknown fields.

**Tests.** `InstanceTest.ReplacedInstanceSendsNoCommand`, `OutageTest.LeaveOfAReplacedAppDoesNotUnseatItsSuccessor`,
`tests/repro/client/replaced_client_leaves.py`, `tests/repro/mixer/replaced_instance_leave_evicts_successor.py`.

**Rejected and remaining.** Two runs of an earlier libcuckoo with one ticket send identical requests, so no server can
tell them apart.

**Not tried.** The primary could answer `unavailable` to a leave without `Instance-Id` while the seat's run has replaced
another and is still capturing, because a run stops capturing before its own leave. That would not protect a muted
successor or a listener.
