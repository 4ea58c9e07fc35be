# WRONG-25: a seek is announced after its position (now a reported limit)

**Found by.** Seen in a rehearsal of a power cut; shown by an independent tester, known bugs

**Symptom.** If all three mixers die between a seek's commit and its announcement, members hear of it 5 s late. If only
the primary does, after getting consent or without reaching a standby, and etcd stalls for 0.9 s, it is 0.3 s late.

**Cause.** The successor keeps a position that may have been announced.

**Fix.** Only one case is fixed. A primary that stalled after getting consent, and therefore rewrote the position, left
the standbys bound to the old one. It now withdraws the consent. From reading, and without tests of their own: a failed
write no longer lowers the estimate of the commit latency, and a successor exactly 64 events behind no longer replays
events of which its claim displaces the first.

**Cost.** Two messages after such a stall.

**Tests.** `StallDuringConsent`. `tests/repro/known/seek_announced_after_position.py` and
`tests/repro/known/seek_late_after_primary_crash.py` still fail.

**Rejected and remaining.** The attempt for the other cases was to move the position if every member reports that it
lacks the event. `MOVES_WHAT_MEMBER_LACKS` in `models/room_ownership.pml` does that, and Spin finds two positions for
one seek: a primary that was only paused announces the old one after the members have answered. A successor cannot tell
a paused mixer from a dead one, nor whether the backend already has a response with that position. A safe version needs
every client to reject the old mixers' announcements before it answers, which released clients do not, and would still
contradict that response and fail with one member offline. Members on different timelines are worse than a late seek,
which they join at the current position.

**No complete fix exists.** Compare two runs. In both, a seek commits, the room's mixers die, and member A's link is down from then on. In the first,
the announcement reached A just before; in the second it was lost. etcd, the surviving nodes and the other members hold the same data in both. In the
first, A has switched at the committed position, so the successor must keep it. It therefore keeps it in the second too, where nobody heard of it in time.
Waiting for A does not help, because A may never return, and the room would take no command until then. A fence in the clients, or a new commit
with a later position, only covers runs in which every member answers and runs a new libcuckoo, and the backend has no response yet.
`SingingRoom.ExpectedFailureWrong25AllMixersDieBeforeTheAnnouncement` shows the bug in the simulator.
`SingingRoom.SuccessorKeepsAPositionThatOnlyAnOfflineMemberHeard` is the first run. A successor that moves a passed position was built and run against both. It announced
the seek in time in the second run, and in the first gave the two members ticks 681 and 1,151 for one seek.

**A live primary that waits for etcd (fixed).** A primary resigned only once it was replaced and its write had ended. In simulated seed 52001851, a one-way cut lost
the reply to a write. In 52000867, commits took 1 s, and a standby that an unannounced placement had dropped took the room during a rewrite. Both successors could get no veto,
kept the position, and announced it 0.15 and 1.4 s late.

A primary never announces a position with under 450 ms of notice. So when one is still unannounced at 350 ms, it now tells its standbys, whatever its write is doing. A successor treats that as a
resignation for positions up to that tick. It cannot cover later ones, because the rewrite may win (`EXPIRY_COVERS_REWRITES` in the model). It is a new message, because an earlier release would take
a resignation with a tick for a whole one. It costs two requests for each write that takes over 270 ms longer than expected. Both seeds are in `workloads/regressions/`.

**Outcome.** A limit, which the member is now told of. The session compares each new segment with its room clock, logs a warning, and libcuckoo raises `CUCKOO_EVENT_LATE_COMMAND` with the position at which the member joins in.
The notice period is documented as conditional. The expected failure became `SingingRoom.SeekIsReportedAsLateIfAllMixersDieBeforeItsAnnouncement`.

**One more option, not built.** The last standby's consent could be the commit point, with that standby announcing the position itself, and without a claim.
That closes the window after the consent. But a primary whose request for consent times out could then never move the position, because the standby may have announced it.
A dead standby and a slow etcd would make a seek late, which is far likelier than a crash in a window of about a millisecond.

The promise is unconditional, so both `SeekIsReportedAsLate` tests are expected failures again. They still check the report.

**Seen on real machines.** In one of 8,200 rooms, the link between the primary and the machine with the members and a standby held packets for up to 0.8 s. The standby took the room on the members' alarms, and mixed the old segment for 8 ticks,
until the primary's events arrived. Nobody on that side knew of the play. A standby that has consented could hold its mixes from that position, which needs the tick in the request for consent.
That is not built, and would not cover a standby that could not be asked, as this one probably was.
`SeekIsReportedAsLateIfThePrimaryDiesAfterTheConsent` also shows such a mix, as an expected failure.
