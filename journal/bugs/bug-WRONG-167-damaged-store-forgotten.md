# WRONG-167: after a loss of etcd, an erasure was complete beside a damaged store's files (fixed)

**Found by.** Reading the journal for open cases that the known issues lacked. [WRONG-43](bug-WRONG-43-erasure-and-creation.md) had left this one.

**Symptom.** A store stops with a `damaged-*` directory and leaves the placement map, so erasures are incomplete until it is retired. After a loss of etcd and `cuckoo cluster recover`, they were complete (simulated).
By reading the code, a restore from a backup kept the key, but the recovery emptied the roster, so `cuckoo node retire` answered 404 and no erasure was ever complete.

**Cause.** Only a key in etcd recorded that store.

| Option | Outcome |
|---|---|
| Move the record to the placement map, which stores keep on their disks | Not built. Retiring a node would have to update the map, and existing keys would need a migration |
| Let the map follow the keys, and restore the keys and roster entries from it in a recovery | Kept |

**Cost.** One read of etcd a second for each such store, and none without one.

**Limits.** A key from before this change reaches the map only in a recovery, so it is still lost with all of etcd's data. A store that was retired just before a loss of etcd, or after the backup, has to be retired again.

**Test.** `RemovedStoreErasure.QuarantinedFilesAndTheRetirementOutlastALossOfEtcd`.
