# Announcing a command ahead of its effect

## Problem

Nothing may be announced before it commits, and a seek must be announced before it takes effect. The
starting design lets the writer move a position that committed too late, and forbids a successor to move
any. In 3 of 1,000 simulated seeds a successor then announced a seek seconds after its position: the write
had committed during a slow spell, and the primary had been replaced before it could move it.

## Options

| Option | Result |
|---|---|
| Accept it as a limit | The first answer, on the argument that a successor cannot know who was told. The promise does not allow it |
| Ask the members what they have heard | Not built. A member who is unreachable blocks the answer, and the other standby may have the event |
| Infer it from the sequence number in heartbeats | Not built. It misses a failure during the write, which is the likely time with a slow etcd |
| Get the standbys' consent before announcing (kept) | None of those three seeds failed afterwards |

Consent costs one round trip inside the cluster for each command that names a position. If a standby does
not answer within 60 ms, the primary writes that fact to the record and announces anyway. The late
announcement remains possible if the primary then fails before it announces. No protocol closes that
window, because the last message can always be lost.

## Command latency

About 20 of 200 seeds passed the 2 s limit, for three reasons.

- A request waited its whole 2 s on a dead etcd member, or was dropped in an election. The real client
  already probed the other members, but the simulator had its own simpler one; both now use
  `MemberSelector`. Probes overlap, and an attempt times out after 500 ms (now 700 ms) unless requests have been slow.
- A rejected command applied up to 7 s later, when a copy held in a frozen or cut-off coordinator arrived
  after the state had changed. Remembering rejections in memory fixed that until a seed added a failover,
  so they are now in the record.
- The seed slowed etcd's commits by 0.9 to 3 s. No design that commits first can meet 2 s then. The
  sweep gives those seeds another limit.

Commits of 550 to 650 ms still broke the limit, because a command could take four of them. Queued commands now
join a rewrite, a lost standby is not asked for consent, and a successor inherits the commit latency and polls
for its predecessor's last write. Seed 1227 went from 2,466 ms through 2,284 and 2,089 to under 2,000.

## Slow commits

With commits of 1.2 to 2 s, commands took 5.7 to 8.8 s. The first write timed out after 700 ms, a second write fenced it, and a
third was placed by that 700 ms and came too late. Two commits are the minimum, because the first reveals the latency.

| Change | Effect, simulated |
|---|---|
| After a timeout, read until the write lands | Seeds 4922 and 8810: 4.4 and 2.7 s, or two commits and 0.3 s |
| Resend the write at once as well | Worse with many rooms (9.1 s in seed 3819): the copies held the call window's slots. It now waits if commits are known to be slow |
| Reads get slots of their own | Seed 9839: from 6.1 to 4.4 s |
| Rooms share the latency estimate, and a successor infers it from how late the inherited position is | Saves the first commit where known. An estimate inflated by an election delayed a command by 1.3 s, so a far position is rewritten sooner |
| Merge the claim with waiting commands | Built [later](#commits-across-a-failover) |
| Choose positions 950 ms ahead | Not built: one commit would do up to 650 ms, but every pause would take 330 ms longer |

Dense seeds then showed that the window for a late announcement was a whole commit wide. One dead standby made a write's positions
immovable for every successor. The record now names the unasked standbys, consent covers one revision and can be withdrawn, and an
unasked successor has the other standby veto. Inferring from reads that a write had landed too late to be announced was built too, and
removed: not naming anyone in the first slow write covers more.

## A primary that reaches no standby

Such a primary named both standbys as unasked. If it died during that commit, the successor had to announce the position late.

| Option | Result |
|---|---|
| Ask the members | Not built. Announcements, join grants and syncs would all need a fence, and a mistake gives two positions, which is worse than a late one |
| Let the successor announce without a claim, if the write landed in time | Not built. The writer could then not move a position after an election |
| Refuse commands meanwhile | Not built. With both standbys dead, commands would wait for seconds |
| Ask through coordinators (kept) | The command came from one, so that path works, and the protocol is unchanged. A scripted death during a 1.5 s commit now gives the full notice |

Claims were first exempt, to save 60 ms after a double crash. One of 600 dense seeds then announced a seek 1.8 s late. Without the exemption,
that 60 ms and a late poll cost regression seed 1000070 a whole commit, so positions are now chosen after the probes.
Two more dense seeds had a successor that the last write had dropped; it now asks for a veto too.

## Commits across a failover

After a reshuffle, regression seeds 22905 and 1000070 took 3,443 and 8,786 ms against limits of 3,378 and 7,506. With the changes
below, both passed under 30 other draws. The changes were simulated only together; each gain is read from traces.

| Change | Gain |
|---|---|
| A delivery older than 100 ms waits at the standbys, and the claim carries its command | One commit. Sending the command itself to standbys would make every rejection an unknown outcome |
| A primary with a pending write reports the loss of etcd at once, and standbys 250 ms before it | 250 ms |
| A successor trusts a slow latency that its predecessor measured, instead of adding the position's age | 400 to 600 ms after a cut from etcd |

The expectation that this would end the misses was wrong. In dense seeds, half of which have commits of 400 to 700 ms, 25 of 600
still miss their limit, against 31 earlier. Most traced ones take the three commits that a failure during the second forces, or
four after a second failure. Three commits of 648 ms and a round trip exceed 2 s, as in seed 23546. Only announcing
before the claim would save one. The limit was left as it is, so such seeds fail.

## Two positions for one command

A real run on an overloaded host left two rooms silent for 17 s. A deposed primary gave its successor consent
while its own commit was in flight. That marked its own draft as fixed, so it announced a position that the
successor had moved. A primary now abandons its draft once it has consented. No random seed had found this.

## Special cases of the rules in 0.2.0

A play, pause, seek or stop takes effect 450 to 840 ms after its announcement, unless its primary fails between the commit and the announcement (see below). If the commit returns too
late for that, the primary, which has told nobody, commits a later position. An announced position never moves.
Likewise, a mute or removal whose commit is over 100 ms late is committed again with a later tick, at most twice.
Clients relay signed announcements to a mixer that is behind, so a standby
mixes the right segment even without etcd, or while its control thread is stalled.

Before announcing, the primary gets the consent of each standby, through two coordinators if the standby does not answer within 20 ms.
A standby that neither path reaches is named in the record as unasked. A successor can thus tell a command that committed
but was never announced, and gives it a new position; if it was unasked or dropped, it consults the standbys that were asked.
A replaced primary also tells its successor what it has left unannounced, and any primary tells its standbys of a position that is still unannounced 350 ms ahead.

Members can hear of a command late if the primary dies or freezes before announcing while commits are slow, and either had
just got consent or had reached no surviving standby by either path. The first case lasts about one round trip
inside the cluster, and cannot be closed, because the last message can always be lost. The same holds if all three mixers die between a
commit and its announcement. A successor cannot tell these cases from one in which an unreachable member has heard, so it keeps the position.
Members then join at the room's current position, and libcuckoo raises `CUCKOO_EVENT_LATE_COMMAND`.
