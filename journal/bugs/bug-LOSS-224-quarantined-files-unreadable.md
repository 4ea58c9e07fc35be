# LOSS-224: nothing could read the last copy in `damaged-*`

**Found by.** A review of the runbook. The test reproduces it on real processes.

**Symptom.** A store's index was corrupt and the other copy was gone. The take was missing, although its bytes were in the quarantined files.

**Cause.** The runbook offered only their deletion.

**Fix.** A store that finds `repair-index` rebuilds its index from the intact blocks, with RocksDB's `RepairDB`. A further store on a copy of the directory then hands the takes over, as on any readmitted disk.
Searching the segment files instead was rejected: a blob does not contain its key, and a checksum of 32 bits would match wrong audio in a file of terabytes. So a chunk whose index entry was in a corrupt block stays lost.

**Tests.** `ThreadedDisk.QuarantinedBlobsAreReadableAfterARepairOfTheirIndex`, and `test_take_returns_from_quarantined_files`.
