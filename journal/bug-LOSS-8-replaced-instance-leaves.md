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
`Instance-Id` gets `unavailable` while the seated run is capturing, or owes the declaration of the recording take: a run
does both before its own leave. A listener, or a silent singer between songs, shows nothing, so the leave then applies
with `is_resumable`, and the seated run can resume as after a timeout.

**Cost for earlier apps.** The replaced app's leave takes 3 s to fail. A successor that captures nothing hears nothing
until it resumes, over a second later, and needs a valid ticket and a free seat for that. A successor that leaves in
mid-song, and whose declaration did not go through the current primary, keeps its seat for 60 s. One new field each in
the room's record and in the event.

**Tests for earlier apps.** `AnonymousLeaveTest`, `tests/repro/client/previous_library_replaced_client_leaves.py`.

**Rejected.** Telling the runs apart by their tickets fails for an app that reuses its ticket. Refusing every such leave
would keep the seat of each relaunched app for 60 s.
