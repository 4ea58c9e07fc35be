# WRONG-255: a recovery of only restored stores chose their old map

**Found by.** A review of the runbook. It was reproduced in the simulator.

**Symptom.** The stores that had joined since the backups were down and not named. Their takes got 404.

**Cause.** The restored stores counted at once under their old map, and the recovery ignored etcd's own map.

**Fix.** The recovery chooses etcd's map if that is newer, and then names the missing stores. If etcd is empty, no node can know of them, but the restored stores have restarted and have no report, so their groups wait. [The rule and its cost](../take-store-unchecked-disks.md).

**Tests.** `ClusterRecovery.OfOnlyRestoredStoresGivesNoAnswerFromTheirMap`.
