# WRONG-42: the harness's violations in reduced mixes, on several hosts and with AF_XDP

[Earlier attempts](bug-WRONG-42-unstated-delay-and-passes.md) left these open.

## Markers in audio of a reduced bitrate

Markers do not survive 32 bytes a frame, and the checker reported that as misalignment, which fails even an invalid run.

| Option | Outcome |
|---|---|
| Judge such mixes by their voices | Failed earlier: single frames gave 865 false alarms in 1,961 |
| Leave out every reduced mix | Rejected: a mixer that lowered its bitrate would escape |
| Report the bitrate as the finding | Kept. It is a violation of `admission`, and unjudged only behind a scripted bottleneck |

The same held for a singer's reduced uplink, so the history now marks those frames (`SlowReducedBitrateTest`). A marker that is readable is judged as before.

## `seek_position` and `mix_complete` on several hosts

The guess that a late load generator caused them was wrong: a client's clock shows when a datagram reached its socket, so a pause hides nothing.
The other fact of that run was the clue. Mixes shrink only behind a standing queue, and that shard's 770 clients had just moved onto one tunnel.

`scripts/rehearse-hosts` ran six hosts with 12 quartets and 20 seeks a minute, and the mixer of one host was killed. Measured, one run each:

| The link into that host | `seek_position` | `mix_complete` | `alignment` |
|---|---|---|---|
| Unlimited | 0 of 144 | 0 of 185,065 | 0 of 12,946 |
| 400 kbit/s for 12 s, with a queue of 1.5 s (`tc tbf`) | 19 of 144 | 109 of 162,414 | 0 of 13,017 |

- **`seek_position`:** the eight examples are announcements that arrived 0.97 to 1.03 s after their position, which is the notice period less the queue.
  The check asks when a member was told, and knows only scripted links. The members were told late, so the finding is true of the network and stays.
- **`mix_complete`:** in the room examined, one singer's frames were missing for about 1.2 s at a time, and the mixer sent that singer nothing for as long.
  That is the pattern of a replaced session. After 2.5 s without a downlink a client handshakes again, the mixer drops the old session at the second Hello, and the
  client uses it until the Welcome has passed the queue. The frames are resent and saved. This is inferred from the history, which has no session ids.
  It is not fixed: the mixer would have to accept both sessions until the new one's first packet.

The original run's histories are gone, so that it had the same causes is an inference too.

## AF_XDP

An empty ring was taken to mean that nothing had arrived. That needs two conditions, and the mixer checked neither.

| Condition | Failed when | Now |
|---|---|---|
| A read polls the ring's queue | The UDP socket's first datagram came through loopback or another queue, because a socket keeps its first NAPI id | A second socket on the same port polls. It gets only datagrams that the XDP program has marked on that queue |
| The driver is not waiting for another core | A poll is skipped while the queue's NAPI is scheduled elsewhere | The mixer moves a NAPI thread to its core. It counts the datagrams for which the driver ran elsewhere, and warns |

Choosing the socket by the kernel's queue number was rejected, because drivers record it differently. Reading interrupt affinities was rejected, because
names of interrupts are the driver's too; the XDP program's core is the fact itself. It costs one more read of an empty socket per wake-up, which was not measured.
The tests are in `RealProcessXdpPathTest`, on a veth pair. No real NIC was tried.
