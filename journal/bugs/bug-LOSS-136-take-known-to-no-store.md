# LOSS-136: a take that no store knows was lost with its mixers and etcd (fixed)

**Found by.** `run_outage.py group-waits all-mixers etcd-lost`, seed 440307, in 1 of 16 takes.

**Symptom.** The take began while its group waited for a store. After the recovery it got 404. Four phones kept 7,240 frames, none of them acknowledged, and their sessions did not end.

**Cause.** A take's description waited for a quorum, like frames, although two stores were running. An upload needs that description, because it has the timeline and the capture windows.

| Option | Outcome |
|---|---|
| Refuse `play` while the group cannot save | Rejected: rooms would no longer keep singing while stores are down (S12) |
| Let an upload create the take | Rejected: nothing could check the singer's windows or the song |
| Also send a description once to the replicas that answer | Kept. It still counts as unsaved. One copy is enough, because a restarted store copies its peers' unsealed chunks, and any replica seals an orphaned take |

**What remains.** No replica answers from the take's start until its mixers and etcd's data are lost. No server then has any byte of the take. Only the phones have. This was first declared a limit, for these reasons:

- A phone has the signed announcement of the play, which would prove the take's start. It cannot prove that no stop, close or seek followed, and clients may lie.
  A mute or removal in the take needs two stores, so none was confirmed. But a mute from before the play is in no announcement of the take, and was only in the lost record.
- No node can tell lost mixers from frozen or partitioned ones, which seal the take with its true description when they return. So the answer is 404, which clients retry, and not 403, on which they drop frames.
- The play was acknowledged by etcd alone. Waiting for a store would stop the singing while stores are down.

No frame of such a take was acknowledged. The app is now told at its first upload, by `CUCKOO_EVENT_SPOOL_ERROR` with `CUCKOO_NOT_FOUND` and the cause, and keeps the frames. Before, its session only failed to end.

**Review.** The single attempt missed a store that returned later ([LOSS-180](bug-LOSS-180-description-sent-only-once.md)). The reviewer also named two fixes of the remaining case.
So it is a known issue and no limit: the third reason above is a promise of availability, and a store's single copy can lack a later stop or seek too.

**Why it is open.** Neither fix is built. Each needs a new stored state or format, and its model, which did not fit in this release. These findings come from reading the code; no variant was run.

| Fix | Obstacle |
|---|---|
| `play` begins a take only once a store has the description, which is written before the commit, as a capture fence is | The take's number is the play's sequence number, and its start tick can move until the announcement. If the play then does not commit, the stores seal a take that never began. They need a tentative description, which an upload or the mixer confirms |
| The same, written between the commit and the announcement | A room has one write in flight, and a committed event is never withdrawn. The play could not get 503, and would block joins, leaves and `close` until a store returns |
| Only the response to `play` waits for a store | Members start singing at the announcement, so the loss is the same |
| Refuse `play` while the mixer knows that no replica answers | A mixer notices an outage after about a second. It would give up S12 for new takes, and still lose one that begins in that second |
| Each singer gets a signed copy of the timeline and of their capture window, which an upload presents to create the take | It changes the protocol, and the spool's format in libcuckoo and the browser. The upload must also be checked against deletions and erasures that found no take |

The last costs no availability, and is the one to build.

**Tests.** `test_take_without_a_store_quorum_outlasts_its_mixers_and_etcd`, whose case `no_store` is the expected failure, and `test_app_is_told_of_a_take_that_no_server_knows_and_keeps_its_frames`.

## Outcome

The last option is built, as [capture proofs](../final-refusals.md). The first upload creates the take, and the stores seal it as any orphaned one.

The case `no_store` now passes. It no longer reads the take before the app's upload, because nothing else can make it known.
`test_app_is_told_of_a_take_that_no_server_knows_and_keeps_its_frames` asserted the bug, and `test_spool_of_an_ended_app_saves_a_take_that_no_server_knows` replaces it.
The simulated tests are `UnheardTakeTest.UploadsCreateATakeThatNoStoreKnows`, and in `FinalRefusalTest` those on forged proofs, mutes and erasures.
