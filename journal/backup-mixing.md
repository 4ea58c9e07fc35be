# Separating mixing from owning

## Problem

A takeover had to be decided within 300 ms, in which a stall cannot be told from a crash. [The rules for that](failover.md)
had grown to five kinds of evidence, and a host that stole 24% of the CPU still caused 3,063 false takeovers in a minute.

## Options

| Option | Commit |
|---|---|
| Take over on the first sufficient evidence | 863da47, the last with it |
| A standby mixes at once, and owns only after 280 ms (kept) | 4bd0f79, corrected up to cf127f8 |

Simulated, seeds 1 to 3 of each, at 863da47 and cf127f8. The scenarios ran on mixers of 40 seats, and `reference` on four of 80.
Changes of primary include the moves that rebalance the mixers.

| Run | | Changes of primary | Gap p99, ms | Concealed, % | Uplink, kbit/s |
|---|---|---|---|---|---|
| `reference`, with its crash | Before | 14, 17, 15 | 100, 100, 100 | 0.60, 0.58, 0.55 | 159 to 160 |
| | After | 14, 17, 15 | 105, 100, 100 | 0.58, 0.58, 0.55 | 160 to 161 |
| `mixer-stalls` (250 ms) | Before | 100, 97, 92 | 165, 160, 160 | 1.68, 1.69, 1.53 | 177 to 178 |
| | After | 0, 0, 0 | 90, 85, 85 | 0.95, 0.89, 0.97 | 155 to 156 |
| `reference` at 0.6 cores a mixer, a quarter stolen for 10 s | Before | 209, 172, 179 | 240, 200, 240 | 4.30, 3.60, 3.74 | 182 to 188 |
| | After | 0, 0, 0 | 180, 160, 125 | 2.57, 2.12, 2.02 | 167 to 169 |
| Each mixer loses etcd for 0.3 to 1.4 s, again and again | Before | 282, 281, 288 | 20 | 0.4 | 189 to 191 |
| | After | 3, 6, 4 | 20 | 0.4 | 170 to 174 |
| `mixer-slow` | Before | 18, 12, 16 | 270, 240, 270 | 0.57, 0.54, 0.50 | 150 |
| | After | 9, 8, 7 | 230, 190, 190 | 0.54, 0.52, 0.49 | 151 |
| `mixer-cut-from-clients` | Before | 18, 12, 16 | 160, 160, 145 | 0.5 | 152 |
| | After | 18, 12, 16 | 160, 160, 160 | 0.5 | 153 |
| `rolling-restart` | Before | 57, 53, 55 | 20, 10, 20 | 0.4 | 156 to 158 |
| | After | 57, 53, 55 | 20, 20, 20 | 0.4 | 157 to 159 |

With stolen CPU, the full cluster misses `reference`'s 1% of concealment either way. A room still leaves a primary without etcd at once if a command waits for it.
In `NetworkStallTest` with stalls of up to 250 ms, changes besides the crash fell from 50, 39 and 16 to 4, 1 and 1.

Measured at c2038aa on a busy 32-vCPU machine: three full mixers with 1,166 and 1,229 singers lost a quarter of their time for 8 s, in two runs. No room moved, the longest
gap was 60 ms, and lag was normal 4 s afterwards. The second run passed. The first failed `command_order` once, and its report was not kept; in the second,
commands took up to 0.8 s while the rooms arrived, before the fault.

**The cost is command latency.** A successor starts its claim about 200 ms later, so the 2 s limit holds for commits of about
500 ms instead of 550 (extrapolated). Two regression seeds failed on that:

| Seed | Latency, ms | Change |
|---|---|---|
| 1001001 | 2,030, then 2,009, then under 2,000 | An ownership timeout of 280 ms instead of 310; events are sent at once and not with the next mix |
| 1227 | 2,386, then under 2,000 | The later takeover had inflated the commit latency that one room inferred, and that replaced the value that another room's predecessor had measured |

**The goal of a 60 ms gap is missed.** The frames that are on their way to a dead mixer must be sent again, so the gap is at least the singer's
round trip plus the time to notice. A fifth of `reference`'s singers have 72 ms. Duplicating their streams would cost 20% more uplink, and the limit was 5%.

## What went wrong on the way

| Finding | Cause | Change |
|---|---|---|
| 320 ms gaps while a backup ran | The slow primary's late copy replaced the backup's, with its own arrival time | An equal copy keeps the first arrival |
| A tick that nobody sent (seed 2) | A handover fell between the two mixers' deadlines | It waits for the successor's tick |
| Takes were never finished (1259, 1514) | A standby that was cut off from the primary backed up duplicated streams for ever, so members never reached the healthy one | Only a fresh silence starts a backup without an alarm |
| A 380 ms gap (636) | A primary that heard nobody sent empty mixes earlier than the backup, and they set the playout delay | They set nothing during a backup |
| A 300.1 ms gap (1124) | A standby that heard nobody kept the member from the other one | Only a mix that acknowledges a packet does that |
| Mixes never sent (821, 934) | A backup needed two members | Or one confirmed alarm |
| A tick that nobody sent (20005510) | The successor had missed a change of the deadline, and was two ticks ahead | It sends during its warm-up, which is no state of its own any more |
| A joiner's mixes stopped (21) | It was not alarmed yet when the silence stopped being fresh | A backup for all members stays one |
| Admission closed on a host that stole 3% (suspected; not reproduced) | 2 ms between two polls counted as a stall, which a busy thread's own work can take | 5 ms |
| Both standbys took the room | A slow transfer turned urgent, and both had waited long enough | The wait restarts |
| Mixes of a song that had ended 30 s before (7100086, 7100811; also before this design) | A member returned to an isolated mixer that had been dropped | Such a mixer is fenced once its members have left |

Seeds 1 to 1,750 guided these changes. Of seeds 2,001 to 4,000 at cf127f8, four fail. Three miss `all_saved` at 863da47 too.
In 3070 a singer's route grows by 30 ms at the moment of a double crash, and the gap is 320 ms.

Of 8,000 fresh seeds at c4c8d5e, twelve failures concerned failover. One was the tick above. Eight were the checker's: it saw no failover in a freeze
just before a room's first mix or in the death of a standby that was backing up, and expected an answer for members whose link was down from their join on.
Three remain:

| Seed | Effect | Cause |
|---|---|---|
| 20005524, 20004894 | Gaps of 380 and 301 ms | A member returns from an outage of over 20 s to a room that a drain has moved, and must first reach its new mixers |
| 20005060 | `survivors`: median lag of 163 ms against 113 | No room's lag rises. Probably the median falls between two groups of pairs |

## Lag steps after host stalls

Stalls of 7 to 14 ms had coincided with lasting lag steps of 10 to 19 ms. In the simulator, four single stalls of 12 ms cause no step once the
links' windows are full. Ten in one second raise the lag by 14 ms for 15 s, because they count twice: the mixer takes the frames that waited for
a slower uplink (7.5 ms), and the clients take the late mixes for a slower downlink (7 ms). Both windows are 15 s long.

The mixer now leaves out arrivals during its own stall. A client subtracts the lateness that each mix states, and allows for it apart, with a memory of 3 s.
The same ten stalls now add 9 ms for 3 s. After 10 s of stolen CPU, the median lag was 18 ms too high 6 s later, and is now 3 ms too high.

| Tried | Result |
|---|---|
| Only the mixer's part | No gain at first: the simulated thread polled before it read its socket, unlike a real one |
| The allowance from the peaks of 240 ms periods | It took 0.75 s to start, and one gap reached 310 ms. It now starts at the third stall |
| Counting at most 5 ms of each interval as being behind | Concealment under stolen CPU fell from 1.8% to 1.2%, but a thread that needed two cores caused a 315 ms gap |
| Skipping ticks only after 50 ms behind, not 20 (kept) | One stage fewer. That gap is 190 ms |
| Closing admission at half the seats | The admitted rooms concealed 1.2 to 1.8%. At a quarter they conceal 0.9% |

Stalls of the load generator's own host delay both directions for real, and are not treated.

## The model

`models/room_ownership.pml` found one fault in the code. A replaced primary dropped its draft only if its successor had asked it for consent. One that was
not asked could adopt a part of the successor's events from a member, and then pass on its own draft with the old position.
It now drops the draft whenever it has adopted any event of it. No seed had shown that.

A single budget for all faults exceeded 2 GB, so each case combines two kinds. Two false takeovers pass too, but take 11 million states and are left out of CI.

## Three wrong answers before this design

| Finding | Cause | Change |
|---|---|---|
| An overloaded mixer mixed a segment that the room had left | With its control thread stalled, it kept asking for the same relayed events, and so followed only one packet's worth. The real run's history was not kept, so this is the likely cause only | It asks for the next ones |
| A seek announced 861 ms late in a scripted false takeover | The replaced primary dropped its committed position silently | It resigns, and the successor moves the position |
| Members of three cut-off mixers heard of a seek 8.7 s late | The room was placed again before they had to ask | The new primary holds commands for their lease. Polling sooner would load the coordinators in every outage of etcd |

One miss remains there: a command that is retried through the loss of all three mixers takes up to 3.4 s, against 2 s, and a member who
moves misses a few mixes. `SlowRecoveryTest` therefore judges that scenario on neither latency nor `timeliness`.

## Special cases of the rules in 0.2.0

- A second standby adds the rank delay to T, unless the first is silent. A first standby that is new to the room leaves it to the second until every member has reached it, for up to 600 ms.
- For 2 T of silence, one streaming member starts a backup for all, and so do a majority's alarms at any time. Otherwise it takes two, or a confirmed alarm, and only those who stream get mixes.
- A backup lasts until 600 ms after a new member's first packet, even across another mixer's takeover.
- A member counts towards a majority for 1.5 s after its last packet, or for T if that was an alarm.
- A member's report of the primary's health, or of an epoch, counts only as far as the beacons of the mixer that it names confirm it, unless that mixer is silent.
- A standby at its seat limit declines a handover, unless a command waits and the primary has lost etcd. A primary that has lost the stores replaces it, or hands it the room if all its peers are as full. A thread that mixes as many members as its limit declines even then.
- A backup takes its seats at once. A standby has time to spare up to its seat limit, or up to a sixteenth more if the primary is silent.
- An overloaded standby backs up only a primary that stays silent.
- A room without members moves once the primary has not mentioned it for 5 s, or for 1 s if it is no longer registered.
  While a command or join waits, it moves after 0.5 s without heartbeats, or after 1.25 s if a member was connected until then or has yet to connect.
- A new standby dates its first copy of the room clock by the primary's monotonic clock, which it knows from its polls, so a delayed copy does not set it back.
- A standby that has had no beacon for 20 s reads the room clock through a coordinator.
- A mixer that reaches neither etcd nor half of its peers may have been dropped. Once a room's members have left it, it serves none that returns.

The new primary claims the room's etcd record, and clients resend the frames that were not yet saved. It replaces lost standbys one
at a time, 750 ms apart, and only with mixers that answer, so clients always keep a mixer they know. A standby in its own rack is replaced in the same way.

If all three mixers are lost, a member rejoins after 600 ms and has the room [placed again](../docs/coordinator.md#rooms-that-lose-all-three-mixers). It sings again after about 0.8 s and four round trips (simulated). The former mixers may be cut off only from the cluster,
so a member also rejoins once its primary has lacked etcd for 15 s, or for about 1 s if it has lost most peers too and no standby has etcd. The new primary refuses commands until every member has arrived, or for those 15 s.
A mixer that regains etcd, or its registration, reads the record of each of its rooms, and gives up those that were placed again. A primary that has lost a standby checks every 5 s that the room still exists.

`cuckoo node drain` and SIGTERM hand each room to the peer with the most free seats, and move the
mixer's standby roles. A drain ends only when other mixers can take the rooms within their seat limits, give or take one room, or the rooms close.
A handover to a mixer that is new to the room waits for each member whose link is down, for up to 10 s. Any handover waits up to 5 s for the connected members to reach its target.
A thread that takeovers have put above its capacity hands those rooms on in the same way, a few at a time, once a peer has an
eighth of the seat limit more free seats. One that is above its seat limit hands the excess to any peer below its own after 3.5 s. A new room admits members only once a standby holds it.

### A member who is cut off from the primary

No mixer can check an alarm, so **while the primary works, a minority's alarms affect no other member**: they start no backup and move no room.
A standby instead **relays** each alarmed packet to the primary, which mixes and saves its frames. Once three such packets in a row have come without a direct one
between them, or with a confirmed alarm, it also sends the member's mixes and save progress back through that standby, the first if both relay.
The member keeps streaming to the primary, so the relay ends when the path returns. `cuckoo_mixer_relayed_mixes_total` counts those mixes.

The gap is one round trip and about 80 ms (simulated), or two round trips if only the downlink is cut. Two cases add about 40 ms, on short round trips only:
a cut of the uplink alone, and more new alarms at once than a standby's [budget](worst-case-overload.md) covers.
An app on libcuckoo of 3f11dee7 is heard and saved in the same way. But it resends no lost frame through a standby, and uploads those after the take;
and it cannot start singing until it has reached the primary once.
