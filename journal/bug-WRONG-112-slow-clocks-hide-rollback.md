# WRONG-112: two wrong clocks hide a rollback of three disks

**Found by.** A review of the archive's rules for old disks.

**Symptom.** All three disks of a group are rolled back with `accept-data-loss`, and the clocks of the stores that answer are behind a take's start. Reads then skip the bucket, and
serve an earlier revision, an erased user or a deleted take. That ends when the clocks are corrected, or when the archiver visits the take, at the latest at its move. Nothing is lost.

**Cause.** A read consults the bucket if a replica has restarted since the take's start. That compares wall clocks, and tolerates one wrong one.

**Options.** Neither is built.

| Option | Against |
|---|---|
| List the bucket for every read | Each read pays a request, and fails in an outage |
| Each store records the newest start among its takes, and reports the value that it had when it compared the group | Needs no clock for a take's reads. A room's list still would, for a room of which the old disks have no take |

**Test.** `ArchiveErasure.IsNotUndoneByOldDisksOfStoresWithSlowClocks`, an expected failure.
