# LOSS-225: a timer listed frames as lost while their store was only silent

**Found by.** A review of [LOSS-25](bug-LOSS-25-seal-skips-absent-former-replica.md).

**Symptom.** After `lost_timeout_s`, a take was sealed without a chunk that a silent or failing store may have had. Its answer looked like that of a take whose frames were never saved.

**Cause.** The API did not show the manifest's `lost_ranges`.

**Fix.** The take has `has_unreachable_frames`, which claims no loss. The timer still ends the seal's wait, and a store that returns makes a new revision. Waiting without a timer was rejected: one bad sector would keep the whole take unreadable.
Showing `is_loss_proven` was rejected too, because it is true as soon as the silent store has left the map, which is the same timer.

**What the timer still decides.** Only when the first revision appears. Two new tests return the store, or end its read errors, ten timeouts after the seal: each gets a second revision with every frame and no `lost_ranges`. They passed without a change of the code.
The listed promise on sealing names this timer, so no expected-failure test is possible: it would require a wait that `LastCopy.SealStopsWaitingForAFormerReplicaAfterTheLostTimeout` forbids.

**Tests.** `TakeApiTest.TakeSaysThatItsMissingFramesMayBeOnAStoreThatCannotReadThem`, `LastCopy.AFormerReplicaThatReturnsAfterTheLostTimeoutCompletesTheTake` and `ReadErrorsThatEndAfterTheLostTimeoutCompleteTheTake`.
