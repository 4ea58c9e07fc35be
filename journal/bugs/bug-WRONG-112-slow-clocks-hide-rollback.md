# WRONG-112: two wrong clocks hide a rollback of three disks

**Found by.** A review of the archive's rules for old disks.

**Symptom.** All three disks of a group are rolled back with `accept-data-loss`, and the clocks of the stores that answer are behind a take's start. Reads then skip the bucket, and
serve an earlier revision, an erased user or a deleted take. That ends when the clocks are corrected, or when the archiver visits the take, at the latest at its move. Nothing is lost.

It also happened without `accept-data-loss`, if no store reached etcd. With right clocks, a read in an outage trusted one replica that had not restarted, although that one can have missed the erasure.

**Cause.** A read consulted the bucket if a replica had restarted since the take's start. That compared wall clocks, and tolerated one wrong one.

**Fix.** A read skips the bucket only if two current replicas have registered the room, in memory. The mixer notes each replica's token before it creates the room, and sends it back afterwards.
A restart, a return to the group or an expiry makes a token stale and ends the registration. Every write quorum has one of those two replicas, which has lost nothing. This replaced
the comparisons with a store's start, with the expiry record and with a room's clock origin, and the check whose failure was ignored after 1 s. No stored format changed.

**Cost.** Three small requests per room, and up to 15 MB per store. In an outage, a room's takes now also wait if one replica has restarted and a second is down, and so do later takes of a room that
is older than two restarts. After one restart, a read whose first quorum has that store asks the bucket and all three replicas at once.
A first version asked the replicas first, which would have delayed each read by 500 ms while a second store is down.

The harness's `all_saved` counts that wait as a late finish. With two stores restarted 6 s apart in an outage of 60 s, takes seemed to finish after up to 60 s, and before the fix in time (simulated).
With all three restarted, the check fails both before and after the fix. `seeds --archive` can draw either; seeds 96100001 to 96100032 passed.

| Rejected option | Against |
|---|---|
| Always consult the bucket after an accepted loss | A rollback needs no `accept-data-loss`, and one old disk suffices after an expiry |
| One registration, and a counter of verifications with two unverified replicas | The registered replica can have missed a marker that the other one has expired |
| A restarted store copies the registrations of two peers | More available after a rolling restart, but needs lists of rooms before and after each comparison |
| List the bucket for every read | Each read pays a request, and fails in an outage |
| Each store records the newest start among its takes, and reports the value that it had when it compared the group | Needs no clock for a take's reads. A room's list still would, for a room of which the old disks have no take |

**A store cannot tell a new take by itself.** One more option was to skip the bucket for a take that a store has first seen created since its start. But old disks can lack a take, and a mixer
can then append to it and repeat its seal. The stores see the same requests as for a new take, while the bucket has its erasure. The former rule hid that user if the clocks are right, and served them
if the stores' are an hour behind (simulated), so this option would be wrong even with right clocks. A room's list has the same gap: with those clocks, it omits the archived take of a room that the old
disks lack (simulated). A rule without clocks needs evidence from the take's origin, such as a counter in etcd that each store's start or join raises, and that a room and a take record when they begin.
That changes the room's record and the take's state, and must survive a restore of etcd. Listing the bucket for every read, and ignoring its failure where the former rule skipped it, corrects both cases
(simulated), but only while the bucket answers within 1 s.

**Tests.** `RollbackWithSlowClocks.*`, `RoomRegistration.*` and `models/room_registration.pml` (2,080 states; all six planted faults are found).
Seven of those cases were also run on the earlier code, and fail there. Seeds 96000001 to 96000060 of `SlowArchiveFaults`, and to 96000200 of `SlowRandomFaults.LoseNoSavedFrame`, passed.
Two outage tests had killed a second store to put the restarted one into the quorum; they now stall it for 100 ms, because that case waits.
