# LOSS-136: a take that no store knows is lost with its mixers and etcd (narrowed)

**Found by.** `run_outage.py group-waits all-mixers etcd-lost`, seed 440307, in 1 of 16 takes.

**Symptom.** The take began while its group waited for a store. After the recovery it got 404. Four phones kept 7,240 frames, none of them acknowledged, and their sessions did not end.

**Cause.** A take's description waited for a quorum, like frames, although two stores were running. An upload needs that description, because it has the timeline and the capture windows.

| Option | Outcome |
|---|---|
| Refuse `play` while the group cannot save | Rejected: rooms would no longer keep singing while stores are down (S12) |
| Let an upload create the take | Rejected: nothing could check the singer's windows or the song |
| Also send a description once to the replicas that answer | Kept. It still counts as unsaved. One copy is enough, because a restarted store copies its peers' unsealed chunks, and any replica seals an orphaned take |

**What remains.** No replica answers from the take's start until its mixers and etcd's data are lost.

**Tests.** `test_take_that_began_without_a_store_quorum_outlasts_its_mixers_and_etcd`, with two stores down, and as an expected failure with three.
