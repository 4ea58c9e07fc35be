# LOSS-221: two wiped stores copied from older disks

**Found by.** A review of the manual, and then a tester on real processes.

**Symptom.** Three older disks could not reach etcd, and two were wiped in turn. The older data was still served after etcd returned.

**Cause.** Only a store that was itself rolled back refused unchecked peers.

**Fix.** An unchecked store answers as empty, so nobody is verified by it. [The rule and its cost](../take-store-unchecked-disks.md).

**Tests.** `UncheckedDisk.WipedStoresCopyNothingFromOlderDisks`.
