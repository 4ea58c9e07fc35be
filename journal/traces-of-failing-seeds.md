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
| 53007352 | `mix_complete`, and a gap of 418 ms | The successor had been paused while it received the room, so its room clock was 487 ms behind. The seed passes with the fix | [MISS-80](bug-MISS-80-paused-standby-has-late-clock.md) |
| 53006237 | Gap of 355 ms | The new primary stopped receiving as it took over, and its packets still counted as acknowledgements for a round trip | [MISS-81](bug-MISS-81-one-way-cut-after-takeover.md) |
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
