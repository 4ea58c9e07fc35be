# SEC-10: one listener's false reports moved the room

**Found by.** An independent tester, privacy.

**How it showed.** False health reports moved a room twice a second, and its take was unfinished after 75 s
(`tests/repro/privacy/listener_handovers_stall_take.py`). Invented epochs concealed 7.5% of the mix
(`tests/repro/privacy/listener_epochs_disrupt_mix.py`).

**Cause.** Mixers trusted one member about another mixer. Each handover also restarted the 3 s that a new primary waits
before it gives up on a singer.

**Fix.** Beacons carry the primary's health, at once when it falls, and bound what a member's report counts for. A
member's epoch is followed only if the mixer that it names is silent; a live one sends its own beacon. The limit on such
reports is per seat. The 3 s before a seal add up across handovers.

**Cost.** A reserved byte of the beacon is now used. Earlier releases send 0, which bounds nothing. A handover can start
one heartbeat later, or 240 ms if that beacon is lost.

**Tests.** `MixThreadPairTest.HealthReportMovesTheRoomOnlyIfThePrimaryConfirmsIt`,
`MixThreadPairTest.EpochThatALiveMixerHasNotIssuedIsIgnored` and
`UnsettledSingerTest.FrequentHandoversDoNotPreventTheSeal`.

**Still possible.** A mixer cannot check an alarm, so a member can still cause a backup and a handover. It can also name
a dead standby in an epoch, once in 2 s, while that standby is listed.

**Repeated alarms (partly fixed).** A false alarm moved the room every 4.5 s. A mixer now remembers that it took the room for one. For the next 150 s, such an alarm
must last 45 s. A backup serves that member meanwhile, and the 45 s end before the primary frees its seat. The cost is that an honest member who is cut from the primary
of such a room saves nothing for that long, so a take that stops then gets its frames in a later revision.
`SingingRoom.AlarmsThatFollowEachPrimaryMoveTheRoomOnlyEvery45Seconds` allows 6 moves in 175 s, where there were 35. The first version counted every move (MISS-69).

**The rest was not built.** A member who drops its own packets to and from the primary is cut from it, and no mixer can tell who dropped them. For a member who is cut off,
the promised gap needs the others' audio at the standby (MISS-2), and saving needs a primary that the member reaches. Only relaying frames between mixers would spare the uplinks and the
move, and that is a new media path. A host or the backend can remove the member. `TakeoverExpectedFailureTest.Sec10FalseAlarmDoesNotMoveTheRoom` shows the first move.
