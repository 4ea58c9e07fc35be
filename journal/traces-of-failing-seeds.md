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
