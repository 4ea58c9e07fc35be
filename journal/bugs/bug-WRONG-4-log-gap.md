# WRONG-4: A backup unpacked over the data directory hid its rollback

## Found by

An independent tester, operator's tools.

## Symptom

After `cp -a` of a backup over `data_dir`, the store was `up`, a finished take got 404 and a deleted one was served
(`tests/repro/operator/restore_over_existing_files_undetected.py`).

## Cause

RocksDB opened the backup's tables and then replayed the newest write-ahead log, which was still there. That restored
the last write mark without the writes in between. RocksDB does not check that the logs' sequence numbers are
contiguous.

## Fix

`LogGapFilter` ends the replay at a gap, so the index is exactly the backup's, and the store counts as damaged. The
first record is compared with the tables' last sequence number, which a read-only open without replay supplies.

## Cost

One more read-only open of the index at each start.

## Tests

`ThreadedDisk.BackupUnpackedOverNewerFilesOpensAsThatBackup`, with an empty and a non-empty log in the backup.

## Rejected options and limits

A chain of keys, one per commit, would find the gap too, but only after the replay had made the index inconsistent.
