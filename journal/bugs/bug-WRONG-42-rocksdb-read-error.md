# WRONG-42 (N10): A suspected read error that RocksDB drops

## Found by

The developers, from RocksDB's release notes.

## Symptom

None was seen. A later RocksDB fixes a dropped error at the first block of a table that is not its level's first. Scans
in 7.8.3 had that fault, and already avoid it. The suspicion was that a compaction drops the rest of the level in the
same way.

## Cause

Not reproduced. With 7.8.3, a compaction over such a table fails with a corruption error, and the next table's record is
still there.

## Fix

None was needed.

## Cost

None.

## Tests

`IndexCompaction.FailsAtACorruptFirstBlockOfALaterTableAndDropsNoRecord`, which would also catch a RocksDB upgrade that
has the fault. It injects a checksum failure, not an I/O error.
