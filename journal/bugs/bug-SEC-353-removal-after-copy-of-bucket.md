# SEC-353: a removal from an expired take is missing in a copy of the bucket

**Found by.** The fix of SEC-264, of which this is the rest. It is open.

**Cause.** The bucket is copied while coordinators run, against the runbook, and none restarts before the switch, so the copy has the current claim. The stores have no state of the take, so the comparison cannot repeat the removal.

**Next step.** A new claim after each removal would make the copy outdated. That needs the claim outside the placement map, because retention removes 167 takes a second at the peak.

**Test.** `ArchiveDamage.AnErasureFromAnExpiredTakeReachesACopyThatWasMadeWithoutAStop`, an expected failure.
