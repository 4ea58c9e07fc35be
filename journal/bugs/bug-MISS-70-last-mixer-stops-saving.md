# MISS-70: without etcd, a room's last mixer saved nothing

**Found by.** An independent tester of the fixes, mixer.

**Symptom.** With etcd down and two of a room's mixers dead, or one of two, saving stopped (L10). A restart of those did not resume it; only etcd's return did. Clients kept the frames, and the takes were complete.

**Cause.** The first fence of [LOSS-33](bug-LOSS-33-former-primary-saves.md). It asked only the other mixers, and could not tell dead ones from a partition in which one of them had taken over.

**Fix and cost.** That entry's save lease. The three stores now vouch for a last mixer, whether the others are dead, frozen or restarted.

**Remaining.** That entry proves that one side must yield where a partition cuts off a mixer and two stores. It does not prove that these are the fewest cases.
- Without etcd and beside a peer of f00763d, a last mixer saves nothing ([LOSS-39](bug-LOSS-39-lease-beside-previous-successor.md)).
- Without etcd, a last mixer that has also lost a store saves nothing.
- A restarted store votes only after a renewal without it. So if two restart at once without etcd, or one beside a last mixer, saving waits for etcd. A store that returned less than 5 s before etcd and the primary fail together has no vote either ([MISS-87](bug-MISS-87-restarted-store-never-verified.md)).
- Beside a peer of f00763d, a mixer that took over without etcd and once had no standby's answer waits for etcd ([LOSS-40](bug-LOSS-40-lease-renewed-by-other-rooms-heartbeats.md)).
- While four of the room's mixers and stores are down, an unreachable singer cannot be muted, removed or replaced during a take. This is new, and includes an app that is relaunched.

**Tests.** `SaveFenceTest.LastMixerSavesWithoutEtcdWhileAllStoresAnswer`, which has the second case as an expected failure, `SaveFenceTest.PrimarySavesWithoutEtcdAfterBothStandbysCrash`, `SaveFenceTest.ExpectedFailureMiss70*`,
`tests/repro/history/last_mixer_stops_saving_without_etcd.py`.

**Outcome.** With [capture fences](../capture-fences.md), any mixer that reaches two stores saves without etcd (`SaveFenceTest.LastMixerSavesWithoutEtcdAndOneStore`). Two limits remain, by design.
A command that ends a capture gets 503 while two of the room's stores are unreachable. If etcd is lost during such a command's commit, nobody knows whether it applied, and that singer's frames wait for etcd.
