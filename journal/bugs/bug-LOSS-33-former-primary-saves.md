# LOSS-33: a primary that was cut off saved a replaced device

**Found by.** An independent tester, privacy.

**Symptom.** A partition of 20 s left the primary and a singer's phone without etcd. The singer joined from a second device on the other side. Both devices got
acknowledgements for the same positions, and the take lacked about 850 of those frames. With the stores on the other side, the same happened when the partition healed.

**Cause.** A mixer checks a frame against its own copy of the capture windows. Nothing stopped a mixer whose copy could be out of date, and a stem has one frame per position.

**The promises conflict.** Let a partition put a mixer, a singer and two stores on side A, and another mixer, etcd and the coordinators on side B. A node can die silently, so each side
receives exactly what it would if the other were dead, and must act as it would then.
1. A must acknowledge the singer's frames (L10, S10).
2. B must apply a mute, and a second join (C2, C11, L16).
3. After a mute, the take must have A's later frames (B3) and must not (C9). After a second join, it must have A's frame at a position (B3) and the second device's too (S1), in one stem (C11)
   that has one frame per position (B3, S8).

A rule at the seal only chooses which half of step 3 to break, and each half is lost data or a breach of privacy. Steps 1 and 2 cost only time, so one of them has to yield in such a partition.
The argument holds only where the cut-off side has a mixer and two stores. It justifies a loss of availability there (MISS-70). It justifies none of the losses under "Remaining", which are defects of this design.

**Fix.** The save lease makes one of them yield, except in the remaining cases. A room's three mixers and three stores vote: saving without etcd needs four, and ending the capture of an
unreachable singer needs three. Stores remember each room's highest sequence number for that. The mix thread ends the lease by itself, so the time that a node takes to notice a loss of etcd no longer matters.

**Cost.** [MISS-70](bug-MISS-70-last-mixer-stops-saving.md). Two comparisons per saved frame, and a look at the room's peers every 100 ms. Three small requests per event of a take. Five per
singing room every 250 ms while etcd or one of its mixers is lost, and one read of etcd afterwards, at most 20 a second per mixer. A mute, removal or second join waits for a round trip to the stores, or 300 ms if two are silent.

**Tests.** `SaveFenceTest`, `SaveQuorumTest` (all eight partitions), `models/save_fence.pml`, `tests/repro/history/former_primary_saves_replaced_device.py`.

**Earlier and rejected designs.**
- The first fence stopped a mixer without etcd that had lost both others. It missed two mixers on one side and the first 0.9 to 2.3 s of any cut, and it stopped rooms whose mixers had only crashed.
  It also took a deleted record for a current one.
- With the stores alone as voters, two for each side, every room that has two stores saves. But the second join of the symptom above is then refused.
- A refused connection as proof that a mixer is dead does not cover a silent death, and a firewall can refuse too.

**Restarted stores (fixed).** Stores keep the numbers in memory, so after a restart they renewed a replaced primary's lease. The first fence had not had that fault. Each request now says how long ago its mixer last
verified that it had missed no event. A store answers for a room only once it has had a request whose verification followed the store's start and is at most 3 s old. The 3 s also cover an expired entry, and a store that is new to the group.
A takeover is no verification. The cost is in [MISS-70](bug-MISS-70-last-mixer-stops-saving.md). Numbers on disk would avoid it, but need a sync per event and a repair after a rollback, and were not built.
Tests: `SaveFenceTest.StoresThatRestartAndReturnBeforeEtcdRenewNoLease`, `RoomSequenceTest`, `RESTARTS_STORE` in the model, `tests/repro/history/restarted_stores_renew_lease.py`.

**A primary without standbys (fixed).** It renews with two stores. A review had read that a new placement of its room could mute with the third alone. That was wrong: `SoleMixerTest.NewPlacementNeedsTwoStoresToEndACapture`
passed without a change. A standby that was dropped and later claims the room did have the fault. It now needs one more store (`SoleMixerTest.DroppedStandbyNeedsTwoStoresToEndACapture`).

**Remaining.** Each case needs a mixer without etcd that the singer reaches, and has a test among `SaveFenceTest.ExpectedFailureLoss33*` and a `fail` case in the model.
- Four voters are cut off between the check and the announcement, which is one commit. Sending the stores the next sequence number with the check was tried, and closed this case. But one mute that failed during an outage of etcd
  then stopped the room's saving until etcd returned (587 unsaved frames in the test), so it was left out. A withdrawal of that number would be a two-phase commit with the voters, which was not built.
- Four voters are cut off, and the singer sends to both sides and ignores the mute. Ignoring the singer's packets was tried, and refused that mute. It also refused the mute of a singer who was heard while one mixer and the stores were
  only down, which the primary cannot tell from that cut. It was left out.
- Two mixers are cut off, and their successor runs f00763d ([LOSS-39](bug-LOSS-39-lease-beside-previous-successor.md)). That binary mutes without asking or telling a voter, so the other side receives what it would if that mixer and etcd were dead.
  The only fix is to save nothing without etcd after any loss of a mixer during an upgrade. [LOSS-40](bug-LOSS-40-lease-renewed-by-other-rooms-heartbeats.md) has a variant, which the model lacks.

**Outcome.** Fixed. [Capture fences](../capture-fences.md) replaced the save lease, and the tests named above went with it. The remaining cases are now
`SaveFenceTest.PartitionThatBeginsDuringTheCommitSavesNoMutedFrame` and `SaveFenceTest.SingerWhoReachesBothSidesAndIgnoresTheMuteIsNotSaved`. Mixers of f00763d no longer join a cluster.
