# WRONG-352: `verify` misses a lost document of a take that an earlier release has moved

**Found by.** The fix of WRONG-242, of which this is the rest. It is open.

**Cause.** Such a take has no `copies/` or `ack-` object, so a lost revision looks like an interrupted copy. The comparison after the upgrade writes them only for the takes that the stores still have.

**Next step.** One sweep of the bucket can write them for every intact take. It would still miss what was lost before.

**Test.** `ArchiveDamage.VerificationNoticesTheLossOfATakeThatAnEarlierReleaseHasMoved`, an expected failure.
