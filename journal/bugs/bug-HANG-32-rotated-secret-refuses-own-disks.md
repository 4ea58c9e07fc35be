# HANG-32: after a secret rotation, stores refused their own disks

**Found by.** An independent tester of the fixes, placement and decoder.

**Symptom.** etcd was lost, and the stores booted once without their mounts. With the disks back, every take got 503.

**Cause.** The fix of HANG-2 derives a new map's cluster id from the secret, and overlooked how ordinary a rotation is.

**Fix.** Maps that list one store id at one address belong to one cluster, whatever their ids. For other machines,
`accept-data-loss` makes a disk join, so that no take is stranded.

**Cost.** It caused [WRONG-71](bug-WRONG-71-foreign-disk-joins.md), whose fix replaces the rule on addresses.

**Tests.** `Placement.StoresThatOnceMissedTheirMountsAcceptTheirDisksAfterASecretRotation` and `OperatorCanMakeADiskOfAnotherClusterJoin`;
`tests/repro/operator/rotated_secret_refuses_own_disks.py`.
