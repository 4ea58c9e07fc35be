# CHECK-328: the seeds and models had only one disk fault (narrowed)

**Found by.** A review of the journal.

**Symptom.** No seed could have found WRONG-184 or LOSS-218 to LOSS-222. Each damaged one disk at most, and no Spin model had the stores' reports.

**Fix.** `models/disk_check.pml` has the reports, two faulty disks, a loss of etcd and the operator's file. `SlowRandomDiskFaults` wipes and restores any disks, cuts stores from etcd, loses and restores etcd,
and keeps `accept-data-loss` in backups. Every read must be right, unavailable or `data_loss`, and the runbook's steps must end every wait. Only one store gets rollbacks that its report cannot show, because two are [a limit](../take-store-unchecked-disks.md#the-limit).

**Wrong guess.** The first version passed its 12 seeds with the old quorum, and with lost reports that confirm a disk, because independent faults rarely line up. It now also draws those two sequences whole. The same two changes to the code then fail seeds 2 and 8.
Its seed 13 failed because the test's operator ignored a request for a further recovery.

**What remains.** The whole-system seeds have a simulated operator now, but still damage at most one disk and lose no three mixers of a room. Their checker has no rule for takes that an accepted loss gives up.
