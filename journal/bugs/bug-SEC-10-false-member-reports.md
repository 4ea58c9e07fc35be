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

**Still possible.** A mixer cannot check an alarm, and that is handled below. A member can name
a dead standby in an epoch, once in 2 s, while that standby is listed.

**Repeated alarms (a first fix, since deleted).** A false alarm moved the room every 4.5 s. A mixer now remembers that it took the room for one. For the next 150 s, such an alarm
must last 45 s. A backup serves that member meanwhile, and the 45 s end before the primary frees its seat. The cost is that an honest member who is cut from the primary
of such a room saves nothing for that long, so a take that stops then gets its frames in a later revision.
`SingingRoom.AlarmsThatFollowEachPrimaryMoveTheRoomOnlyEvery45Seconds` allows 6 moves in 175 s, where there were 35. The first version counted every move (MISS-69).

**Final fix.** A member who drops its own packets is cut off, and no mixer can tell who dropped them. So the remedy for a cut must cost the others nothing:
a standby [relays](../../docs/failover.md#a-member-who-is-cut-off-from-the-primary) that member's packets. The request for streams, the handover and its three timeouts are deleted.

| Option | Outcome |
|---|---|
| Forward the member's datagrams to the primary unopened, as one more path | Not built. It needs no new logic in the primary, but released apps would not use it, and choosing the path takes a further round trip |
| Relay every other member's frames to the standby, and mix there | Not built. It doubles the room's mixing, and the member's frames would still not be saved |
| The standby decrypts the packet, and passes it on under the mixers' key | Kept. Released apps take the primary's mixes for a backup's |

The primary relays mixes only after three packets that show a cut. The first version did so after 40 ms without a direct packet, which a link of 64 kbit/s also causes:
that doubled its downlink, and raised its concealment from 6.6% to 9.3% (simulated, means of 10 seeds).
A standby that the primary does not hear cannot relay, and backs up as before; `standby-hears-nothing-937.toml` had a gap of 420 ms without that.
A member who has never reached the primary gets a session there without a link.

**Cost.** Two more datagrams between mixers per tick of an alarm. The checker's rule that a mix holds no frame that had not arrived now counts an arrival at any of the room's mixers.

The failover gap is unchanged (simulated, 3f11dee7 against the first version). On `reference` with 578 singers and two seeds, its median was 80 ms and its maximum 140 ms in all runs.
In 115 random-fault seeds, the longest gap averaged 60.6 ms before and 60.4 ms after, and was at most 185 ms in both.

**Tests.** `RelayTest`, `RelayCodecTest`, `StandbyPolicyTest.OneAlarmNeitherStartsABackupNorMovesTheRoomWhileAllStream`.
