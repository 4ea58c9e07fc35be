# LOSS-37: a store deleted `damaged-*` although it had the last copy of an open take

**Found by.** An independent tester of the take store's fixes.

**Symptom.** A take was saved on two stores. One got a corrupt index and the other lost its segments. The first deleted `damaged-*` after its rebuild, and the take had 2 to 9 of about 300 frames.
The fixes of [SEC-12](bug-SEC-12-erased-data-on-stores.md) extended that to runs with a restart.

**Cause.** Truncated segments do not make a peer damaged. Only a finished take with a missing chunk kept the rebuild incomplete.

**Fix.** A store with quarantined files records on its disk that it has met a chunk which no peer has intact, or which a manifest lists as lost. It then keeps the files.

**Cost.** In a group with such a take, even an old one, the operator must delete `damaged-*`. That breaks S18, and is open under SEC-12
(`tests/repro/operator/old_lost_chunk_keeps_damaged_directory.py`, from an independent tester of this fix). The take still lacks the frames: nothing reads them from that directory.

**Tests.** `Removal.QuarantinedFilesAreKeptIfNoPeerHasAnIntactCopyOfAnUnsealedChunk` fails without the fix; `tests/repro/operator/damaged_directory_deleted_with_last_copy.py`.
