# MISS-68: a drain of the only other rack left rooms without a standby

**Found by.** An independent tester, operator's tools.

**Symptom.** With mixers in racks a, a and b, a drain of b left the rooms without a standby and the cluster without capacity for as long as that process ran. A crash then gave a gap of 5.9 s.

**Cause.** Mixers of one rack were peers only if no other rack had a registered mixer, and a draining one counted.

**Fix.** It no longer counts, neither in the choice of peers nor in the replacement of a standby of the primary's rack.

**Cost.** The standbys move twice in a restart of such a rack.

**Tests.** `Admission.DrainOfTheOnlyOtherRackMovesTheStandbysToThePrimarysRack`, `tests/repro/history/drain_leaves_no_standby.py`.
