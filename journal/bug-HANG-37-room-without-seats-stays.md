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
