# One protocol version per cluster

**Problem.** Six ids needed a program of f00763d beside a newer one, and two fixes were blocked by its library. The code for those programs guessed: who had sent a leave, and
whether a spool was up to date. Nodes of 3f11dee7 check no version in etcd, so they cannot be asked to stay out.

| Option for etcd | Result |
|---|---|
| A version in `NodeRecord`, which new nodes check | Rejected by reading. An old store still elects itself and rewrites the placement map, and an old coordinator with an old mixer still admits rooms |
| A new envelope for every value | Rejected by reading. An old store takes a map that it cannot parse for a lost one, and writes its own over it |
| A key that old nodes fail to load | None exists: every mirror of 3f11dee7 skips what it cannot parse |
| **A new key prefix, and a move of the keys** | Chosen. An old node sees an empty etcd, and can write only keys that nobody reads |

**The move** is done by the nodes, before their first call to etcd, so the upgrade needs no command. It waits until no old node is registered. Each transaction moves up to 50 keys with their
leases, on condition of their revisions, so any number of nodes can run it and any can resume it. A marker key distinguishes a move in progress from a finished one. The first design kept a version key
outside the prefix instead. After a restore of an old backup and a recovery, that key would be missing, and the next node to start would have moved the backup's rooms into the live cluster.
A value's cipher key is derived from its etcd key, so the derivation keeps the former prefix.

A review found two faults. An old node that starts during the move finds the moved keys absent and creates them again, and the move then overwrote the real ones; it now never replaces a key.
And `cuckoo cluster recover` took an etcd with only former keys for an empty one, so without `--force` it prevented the move and deleted the open rooms; it now refuses.

**Links** carry the version in the identity of the pre-shared key. **Disks** get a file name that old stores refuse. **Clients** send `protocol_revision`; absent means 0. No library is refused, because f00763d's
and 3f11dee7's send the same join. The unsafe request is: a member's own leave without `Instance-Id`.

**Cost.** Three reads of etcd at a node's start, and one every 30 s to log a stray old node. The upgrade restarts the cluster and cannot be undone.

**Tests.** `UpgradingStoreTest`, `TlsTransportTest.RefusesANodeOfAnotherProtocolVersion`, `OutageTest.OwnLeaveWithoutInstanceIdIsRefusedAndUnseatsNobody`, and `upgrade_test.py` on the data of three releases.

**By hand, once,** on real processes, with an app on the library of 3f11dee7 singing throughout. Beside one old mixer the new nodes stayed unready and named it. They were up 5.7 s after it had stopped.
The take was complete, with all 1,328 frames. An old mixer that was started later did not appear in the status, and an old store refused its upgraded directory.
