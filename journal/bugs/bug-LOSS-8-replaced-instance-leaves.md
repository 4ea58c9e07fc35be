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

**Earlier apps.** Two runs of the libcuckoo of f00763d can send identical leaves, so the primary judges by what the seated
run does. The record lists the users with a run that ended without its own leave. Their leave with `flag` and without
`Instance-Id` gets `unavailable` while the seated run is capturing, because a run stops before its own leave. A silent or
offline run shows nothing, so the leave then applies with `is_resumable`, and that run can resume as after a timeout. Its
capture windows stay open unless the primary has seen its declaration.

**Cost for earlier apps.** The replaced app's leave takes 3 s to fail. A successor that captures nothing hears nothing
until it resumes, over a second later. If a successor leaves and its declaration did not go through the current primary,
the take waits 20 s for it. One new field in the room's record, and two in the event.

**Tests for earlier apps.** `AnonymousLeaveTest`, and `previous_library_replaced_client_leaves.py`,
`previous_library_leave_after_relaunch.py` and `previous_library_leave_closes_window.py` in `tests/repro/client`.

**Still open.** The resumption needs a valid ticket and a free seat.
`AnonymousLeaveTest.ListeningSuccessorWithAnExpiredTicketShouldKeepItsSeat` is the expected failure.

**Rejected.** Telling the runs apart by their tickets fails for an app that reuses its ticket. Refusing every such leave
would keep the seat of each relaunched app for 60 s. The first version also refused it until the primary had seen the
declaration; an independent tester showed that a run whose declaration is uploaded then could not leave.

**Outcome.** A member's own leave without `Instance-Id` now gets 400, and the code for earlier apps above is deleted. See [the version boundary](../version-boundary.md).
