# WRONG-352: `verify` misses a lost document of a take that an earlier release has moved

**Found by.** The fix of WRONG-242, of which this is the rest.

**Cause.** Such a take has no `copies/` or `ack-` object, so a lost revision looks like an interrupted copy. The comparison after the upgrade writes them only for the takes that the stores still have.

**Fix.** `AcknowledgementSweep`: the archiver of group 0 lists the bucket once, a page a second, and writes the objects for each take that has a revision. It reads no document.
etcd has its position under the bucket's name, so it resumes after a restart, and runs again for an adopted bucket or after a recovery.

**Rejected** (not built). Letting `verify` write them needs an operator's step, and credentials that can write. The index entries cannot serve as the record, because they precede the copy.

**Cost.** Two `LIST`s per 1,000 keys of the takes, once, and a confirmed `PUT` per missing object. At about ten keys per take, a million takes need three hours or more (extrapolated).

**What cannot be fixed.** A take or newest document that was lost before the sweep leaves the same bucket as an interrupted copy, or as a take that never had that document.

**Test.** `ArchiveDamage.VerificationNoticesTheLossesOfTakesThatAnEarlierReleaseHasMoved`. It replaces the expected failure, which lost the take before any new code could have seen it.

**A tester found** that the one sweep could end while a coordinator of 0.2.0 still moved takes, whose loss `verify` then missed. The sweep now waits until no such coordinator is registered, which the same test shows.
