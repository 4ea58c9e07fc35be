# WRONG-112: two wrong clocks hide a rollback of three disks

**Found by.** A review of the archive's rules for old disks.

**Symptom.** All three disks of a group are rolled back with `accept-data-loss`, and the clocks of the stores that answer are behind a take's start. Reads then skip the bucket, and
serve an earlier revision, an erased user or a deleted take. That ends when the clocks are corrected, or when the archiver visits the take, at the latest at its move. Nothing is lost.

**Cause.** A read consults the bucket if a replica has restarted since the take's start. That compares wall clocks, and tolerates one wrong one.

**Options.** None is built.

| Option | Against |
|---|---|
| List the bucket for every read | Each read pays a request, and fails in an outage |
| Each store records the newest start among its takes, and reports the value that it had when it compared the group | Needs no clock for a take's reads. A room's list still would, for a room of which the old disks have no take |

**A store cannot tell a new take by itself.** One more option was to skip the bucket for a take that a store has first seen created since its start. But old disks can lack a take, and a mixer
can then append to it and repeat its seal. The stores see the same requests as for a new take, while the bucket has its erasure. Today's rule hides that user if the clocks are right, and serves them
if the stores' are an hour behind (simulated), so this option would be wrong even with right clocks. A room's list has the same gap: with those clocks, it omits the archived take of a room that the old
disks lack (simulated). A rule without clocks needs evidence from the take's origin, such as a counter in etcd that each store's start or join raises, and that a room and a take record when they begin.
That changes the room's record and the take's state, and must survive a restore of etcd. Listing the bucket for every read, and ignoring its failure where today's rule skips it, corrects both cases
(simulated), but only while the bucket answers within 1 s.

**Test.** `ArchiveErasure.IsNotUndoneByOldDisksOfStoresWithSlowClocks`, an expected failure.
