# WRONG-71: another cluster's disk joined, and its takes were served

**Found by.** An independent tester, clients, for equal addresses. An independent reviewer asked about disks without a cluster id.

**Symptom.** A store joined on another cluster's disk if both clusters had a store at one address, or if f00763d had written the disk. The API served its takes.

**Cause.** The fix of [HANG-32](bug-HANG-32-rotated-secret-refuses-own-disks.md) took a common address for a common cluster, and a map without an id was never foreign.

**Fix.** A disk joins only a map that is related to its own, which without an id means a common `first_incarnation`, or one whose id is from the secret with which the disk last ran in its
confirmed cluster. `DiskIdentity.secret_cluster_id` keeps that, which covers HANG-32.

**Cost.** If empty stores have formed a new cluster, an own disk needs `accept-data-loss` when it missed the secret's rotation or was last written by f00763d
(`Placement.KnownIssueDisksThatMissedASecretRotationNeedAnOperatorInANewMap`).

**Tests.** `Placement.DiskOfAnotherClusterWithTheSameAddressesIsRefused` and `DiskOfAnotherClusterFromBeforeClusterIdsIsRefusedAndKeepsItsTakes` fail without the fix;
`tests/repro/store/foreign_disk_at_same_address_joins.py`.
