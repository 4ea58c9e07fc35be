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

**Why the alarm stays trusted.** A member who stops sending to the primary and raises an alarm sends every mixer the same packets as one who is cut
from the primary. The promised gap for that one needs the others' streams at the standby (MISS-2), so their uplinks double in both cases. Limiting the
handovers would not end the doubling, and an honest member who stays cut off loses the seat after 60 s, so a limit could only stretch 4.5 s to about 15 s
over three mixers. Relaying frames between mixers would spare the uplinks. Neither was built. A host or the backend can remove the member.
`TakeoverExpectedFailureTest.Sec10FalseAlarmDoesNotMoveTheRoom` shows it.
