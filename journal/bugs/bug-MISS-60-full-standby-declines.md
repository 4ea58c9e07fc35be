# MISS-60: rooms stayed on a mixer without etcd, and their commands failed

**Found by.** An independent tester, failover.

**Symptom.** With two of six mixers of a full cluster cut from etcd, 2 to 4 of 240 rooms did not move, and their commands got 504 for as long as the cut lasted.

**Cause.** Their one working standby was at its seat limit and declined. Without etcd, the primary could not name another.

**Fix.** Such a standby accepts the room while a command waits and the primary's registration has ended. A thread that already mixes as many members as
its limit still declines a room with members.

**Cost.** The standby can exceed its seat limit by those rooms, as after a crash.

**Tests.** `Admission.FullStandbyTakesARoomFromAnUnregisteredPrimaryOnlyForACommand`, `tests/repro/history/rooms_stay_on_mixers_without_etcd.py`.

**The first seconds.** Commands still missed their limit until the registration had ended. The standby now also accepts when the primary's own beacon reports the loss of etcd
(`Admission.FullStandbyTakesARoomForACommandJustAfterThePrimaryLosesEtcd`).

**A primary without the stores.** The tester also saw 2 or 3 of 112 rooms stay on mixers that were cut from the stores. Such a primary has etcd, so it now replaces a standby
that is at its seat limit by the peer with the most seats below its own (`Admission.RoomLeavesAPrimaryWithoutStoresAlthoughItsStandbysAreFull`). If no peer has any, the room stays
and its clients keep their frames, because a move would degrade other rooms.
`Admission.ExpectedFailureMiss60EveryPeerIsFull` shows that.

**Every peer is full (fixed).** The primary then sets `needs_full_standby` in the placement, and a standby takes the room as it would after a crash. Reserved seats are mostly not all in use, and a thread that
really mixes as many members as its limit still declines. The first version moved the room back and forth, because the mixer without stores was the only one with seats for the excess. Such a mixer now offers none while another peer
has the stores. Relaying the frames through a peer would need no seats at all, but a second path in every writer thread. The test is `Admission.RoomLeavesAPrimaryWithoutStoresAlthoughEveryPeerIsFull`.
