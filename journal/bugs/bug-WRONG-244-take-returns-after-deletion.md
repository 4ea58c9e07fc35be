# WRONG-244: a take returned after its deletion got 404 (fixed)

**Found by.** A review of the design, then shown on real processes.

**Symptom.** The loss of a take's disks was accepted, and its deletion got 404. One disk was readmitted, and the take's link played again.

**Cause.** Only a known take got a tombstone.

**Fix.** In a cluster that has had a recovery or an accepted loss, the deletion of an unknown take writes a tombstone before it answers 404. It does not if the room can still start a take with that number, which the tombstone would destroy.

**Cost.** There, a mistyped id leaves a tombstone, and a second deletion of it gets 200.

**Tests.** `ErasureRecord.ADeletionCoversATakeOnAReadmittedDisk` and `RemovalApiTest.DeletionOfAnUnknownTakeIsRecordedAfterALossUnlessItsRoomCanStartIt`.
