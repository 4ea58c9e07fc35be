# Traces of the seeds that miss time and quality limits

Seeds 51000001 to 51010000 and 52000001 to 52010000 were chosen beforehand. These ten still failed at 1791ec25, besides two that
belong to WRONG-17 and WRONG-25. None loses a frame. All figures are simulated, and come from `cuckoo-harness dump`.

| Seed | Failure | What the history shows | Bug |
|---|---|---|---|
| 51009042 | Gap of 620 ms | Two drains moved the room while a singer was offline for 14 s. The singer knew none of the new primary's addresses, and first sent to it 685 ms after returning | MISS-9 |
| 51006888 | Gap of 301.5 ms | A singer with a round trip of 150 ms returned after 15 s, and needed a round trip to learn of the failover | MISS-9 |
| 52001202, 51002200 | Unsent mixes | Two of four mixers were down while etcd had no leader. The primary sent its first mix 1.8 s after etcd returned, although it had committed the room's record by then. That fits `update_fence`, which follows the lease and not the commit. A standby's backup covered most of the time | MISS-9 |
| 52000668 | A command takes 3.5 s | The primary and the first standby were cut from etcd, and an election followed. Once members streamed to the second standby again, it waited 2.07 s, which fits the slow transfer timeout: it seems not to have known that a command waited | MISS-36 |
| 51009524 | A command takes 1,034 ms | It crossed two mixer faults, for which the promise is 2 s. The checker files it under a slow etcd disk that had ended 4.6 s before, whose limit is 1 s in this seed | No promise is broken |
| 51000150 | 3.17% concealed | Two mixer faults within 3 s, in a run of 20 s. Not traced further | MISS-35 |
| 52009452 | Lag p99 rises by 22 ms after a store's wipe | The comparison has 323 frames, and client outages fall into the same period. Not traced further | MISS-35 |
| 51003056, 52001986 | `failover_gap` has no cases | In the only room that failed over, one member of each pair went offline within 0.25 s of the other's restart, or earlier. There was no audio to interrupt | No promise is broken |

The checker is too strict in three of them. It stays so, because each correction would be an exemption.

**Wrong guess.** That the gaps were the checker's fault, because they are reported at the start of a scripted outage. They are what
remains of the interruption after the outage is subtracted.

## Seeds 53000001 to 53010000

These six failed at 6a17ad89, besides 53001006 (WRONG-100). None loses a frame.

| Seed | Failure | What the history shows | Bug |
|---|---|---|---|
| 53007352 | `mix_complete`, and a gap of 418 ms | The successor had been paused while it received the room, so its room clock was 487 ms behind. The seed passes with the fix | [MISS-80](bugs/bug-MISS-80-paused-standby-has-late-clock.md) |
| 53006237 | Gap of 355 ms | The new primary stopped receiving as it took over, and its packets still counted as acknowledgements for a round trip | [MISS-81](bugs/bug-MISS-81-one-way-cut-after-takeover.md) |
| 53001405 | Gap of 320 ms | A kill and a drain moved the room while a singer with a round trip of 150 ms was offline for 15 s. It first sent to the new primary 218 ms after returning, and the frames of the next 200 ms were not mixed either | MISS-9 |
| 53002543 | Two unsent mixes are counted | A singer with a round trip of 150 ms joined just before the primary was cut off for 250 ms. The backup ended 120 ms before the primary's first mix to that singer | MISS-35 |
| 53001890 | 3.41% concealed | Two of three rooms failed over at 5 s, and by 7.5 s most singers had gone offline for good, so the pool is small. With the fault after the song, 0.86% | MISS-35 |
| 53009453 | 3.03% concealed | A pause, a failover and a change of links add up in 20 s. With any one of them at the end of the run, 1.9 to 2.1% | MISS-35 |

## Seeds 54000001 to 54010000

They were chosen beforehand and run on ecd4f748. Nine failed, and none lost a frame. The ids below follow from the failed check; the seeds were not traced.

| Seeds | Failure | Probably |
|---|---|---|
| 54004747, 54007000, 54007162, 54009950 | 3.1 to 3.5% concealed | MISS-35 |
| 54006471, 54009456 | `store_isolation`, `timeliness` | MISS-35, MISS-37 |
| 54002476, 54003548 | Command latency with a slow etcd | MISS-36 |
| 54003645 | A take finished after 30.6 s, in a partition with a wiped store. It fails on 6a17ad89 too | MISS-85 |

## Seeds 71000001 to 71010000

Fifteen failed at 8457e5a3. None loses a frame or gives a wrong answer. "Passes without" means a rerun without that client event.

| Seed | Failure | What the history shows | Bug |
|---|---|---|---|
| 71001981, 71002107, 71008319 | Takes never read | A fault of 40 s was never undone | The harness; [fixed](bugs/bug-CHECK-11-checker-gaps.md) |
| 71003461 | Two mixes 5.02 ms early | They left 3.9 ms early. Both members were then suspended, and the checker took the mixer's clock offset from a sample after their return, with 1.1 ms of drift | The checker; it now interpolates |
| 71002448 | A command takes 3.2 s | All disks were full for 0.1 s, and the primary then lost etcd. The standby reported the stores as lost for 3 s more than the primary, so it looked less healthy | MISS-36; fixed: a standby at which a command waits reports the stores after 1 s |
| 71001288 | Gap of 395 ms | A singer's uplink became 30 ms slower just before a pause of 147 ms. The standby raised its deadline by 10 ms a tick, and the primary did so again from 0 after it resumed. Passes without the link change | MISS-35, MISS-39 |
| 71001204, 71001768 | `failover_gap` has no cases | In the only room that failed over, no two members had heard each other just before: the others were offline, killed or had just joined | No promise is broken |
| 71008433 | Survivors' lag p99 is 20 ms higher | Links changed 1.4 s after the fault in six rooms, which raises the lag of their other pairs too. Passes without the link change | MISS-35 |
| 71002737, 71009075 | 3.67 and 3.56% concealed | A link change and a mixer fault add up in 20 s. Both pass `lag` without the link change | MISS-35 |
| 71000091, 71006807, 71006890 | 3.06 to 3.63% concealed | Two mixers fail in a room with a round trip of 150 ms, and a long absence leaves few other frames. All pass without the absence | MISS-35 |
| 71000773 | Lag p99 of 259 ms | A room with two round trips of 150 ms failed over twice in 1.6 s, and its lag stayed near 260 ms for 3 s. Not traced further | MISS-35 |

One pool failed `store_isolation`, with a lag p99 of 191.0 ms against a limit of 188.2. It was not traced, because the message did not name the pool. It now does.

**Wrong guess.** For 71002448, that the standby could tell from the primary's health that it was needed. The partition had cut off the primary's beacons too.
