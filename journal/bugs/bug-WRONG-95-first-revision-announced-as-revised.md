# WRONG-95: a take's first revision was announced as `take_revised` (fixed)

**Found by.** An independent tester of the take store's fixes.

**Symptom.** etcd lost its data during a take, and a store restarted beside a dead one. The take's only revision got a `take_revised` event.

**Cause.** The sealer announced every revision above 1, and the [revision floor](bug-WRONG-2-revision-reused.md#the-numbers-reuse) gives a first revision such a number.

**Fix.** A first revision that a mixer asks for is not announced. No seal has been confirmed to that mixer, so no `take_finished` has named an earlier one.

**Cost.** A backend that polled a hidden first revision before its mixer learned of it gets no `take_revised` for the successor. That takes all the faults of WRONG-2.

**What remains.** A first revision that the stores make themselves is still announced. They cannot tell it from the successor of a hidden one that was announced, for which S7 requires the event.
**No fix is possible:** in the two runs of [LOSS-7's proof](bug-LOSS-7-hidden-rollback.md#what-remains-and-why), with an announced seal as the hidden write, every running node has the same state and must send the same events.

**Tests.** `EtcdLoss.MixersFirstRevisionAtTheFloorIsNotAnnouncedAsRevised` fails without the fix. `KnownIssueRecoveredFirstRevisionAtTheFloorIsAnnouncedAsRevised` is the expected failure;
`tests/repro/known/first_revision_announced_as_revised.py`.

## Outcome

Fixed by [the quorum rule without exceptions](../take-store-quorum-without-exceptions.md): no store raises the floor, and a first revision is never announced. Test: `EtcdLoss.RecoveredFirstRevisionIsNumberOneAndNotAnnouncedAsRevised`.
