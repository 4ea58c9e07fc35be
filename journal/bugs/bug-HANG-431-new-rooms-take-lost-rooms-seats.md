# HANG-431: new rooms take the seats of rooms that have lost their mixers (partly fixed)

**Found by.** An independent tester, on real processes.

**Symptom.** A full cluster's mixers restart in a song while the backend asks for rooms. New rooms are admitted, and singing rooms stay silent or use up the failover reserve.

**Cause.** Admission counted only the seats that running mixers hold.

**Fix.** The index sums the seats of all open rooms in etcd. While that sum exceeds what the mixers hold, a new room must fit beside it. A coordinator without an index gets the sum with the mixers' loads.

Judging each room as lost or served was not built: it takes a probe per room, and a restarted mixer admits rooms sooner than that.

**Cost.** The rooms of a mixer that a coordinator cannot reach count against the capacity of the others. Each coordinator knows only its own offers in flight, so simultaneous bursts through several can still pass the sum by those offers.

**The rest.** Two designs were rejected on paper. One gives each coordinator an equal share of the free seats, and the other sends each mixer its share with the offer. Both need to know that rooms are lost.
But during any quick arrival the index's sum exceeds the mixers' older loads too, so both would refuse rooms in a healthy cluster below 90% of its seats. The index would first have to count the lost rooms themselves.

**Tests.** `AdmissionTest.SeatsOfRoomsThatHaveLostTheirMixersAreKept`. `AdmissionTest.BurstThroughSeveralCoordinatorsTakesTheSeatsOfLostRooms` is the expected failure.
