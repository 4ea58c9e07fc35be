# HANG-282: one late chunk kept every user's erasure incomplete (fixed)

**Found by.** A review of the design, then shown on real processes.

**Symptom.** A store returned with chunks of a member whom the moved take lacked. No erasure was complete until that take was deleted.

**Cause.** The marker of a move dropped every user's hash, so nothing said whose the chunks were.

**Fix.** The marker lists the archive's members, and keeps any other user in the stores' index. That user's erasure finds the chunks, and no other one waits for them.

**Not covered.** A late chunk that is corrupt, or whose user an earlier release has dropped, still keeps every erasure incomplete.

**Cost.** A few bytes per marker.

**Tests.** `ArchiveErasure.FindsALateChunkOfAMemberWhomTheArchiveLacksAndWaitsForNoOtherUsers`, which replaces a test that asserted the wait, and `IsIncompleteWhileAStoreHasALateChunkThatNoArchiverHasMerged`.

## One corrupt annotations object blocks every erasure

**Found by.** The operator tester.

**Symptom.** Every user's erasure gets 504.

**Cause.** A removal was recorded only after the take's annotations had been written, and each erasure waits for all removals.

**Fix.** Removals are recorded whatever happens to the annotations. For a take that the stores have, a damaged file is replaced from their state.

**Cost.** None.

**Tests.** `ArchiveDamage.CorruptAnnotationsHoldUpNoErasure`.
