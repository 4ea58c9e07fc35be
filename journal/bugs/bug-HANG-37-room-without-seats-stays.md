# HANG-37: rooms without seats stayed silent beside idle mixers

**Found by.** An independent tester, failover.

**Symptom.** All six mixers were killed; one started again, and the others 12 s later. Singers stayed disconnected for up to 79 s more, and 13 of 26 takes
were stopped. Commit f00763d took 4 s.

**Cause.** The fix of [HANG-14](bug-HANG-14-lost-room-in-full-cluster.md) placed the rooms on the one full mixer without their seats. Such a room
waited for seats on that thread only, and rebalancing skipped it.

**Fix.** It is handed to a peer as soon as one has the seats below its limit, in the same way as in a drain.

**Cost.** During the handover its seats count as reserved on the full mixer.

**Tests.** `Admission.RoomWithoutSeatsMovesToANewMixerThatHasThem`. In `tests/repro/history/deferred_rooms_wait_beside_idle_mixers.py` the last
singer is now connected after 4.0 s, and no take is stopped.

## After a partition

**Symptom.** The same tester cut five of six mixers from the other nodes. The sweep placed their singing rooms on the sixth. After the cut, it served 136
seats at a limit of 60, unreserved; after a cut of 50 s, 15 of 26 takes had been stopped.

**Cause.** Members followed the new placement without a join, which was the only place that reserved the seats. Meanwhile, refused joins did not count as a sign of life.

**Fix.** The seats count once a member is connected, and the room moves as above. A member's refused join restarts the timeouts of the take and of that seat.

**Cost.** A take without a length stays open for as long as a member keeps trying to join.

**Tests.** `Admission.RoomWithoutSeatsKeepsTheTakeAndSeatOfAMemberWhoTriesToJoin`, `tests/repro/history/partition_defers_singing_rooms.py`.

## A failure of the script on loaded cores

`deferred_rooms_wait_beside_idle_mixers.py` failed twice on cores that it shared with builds. In the run whose log was read, the control missed the limit too (11.3 s), and the setup of the case ended with a timeout of etcd, before its fault.
On four idle cores, the same build passed three of three runs, with the last singer connected after at most 4.2 s. So the load is the likely cause, and the script is unchanged.
