# LOSS-342: drains gave up all three replicas, one after another

**Found by.** A tester, on real processes.

**Symptom.** Three stores were stopped, replaced and drained faster than their takes were copied. Each drain succeeded, and with the former disks wiped, every take had `data_loss`.

**Cause.** A move ends once the new replica has the take states. The lost store then left the map, so the rule against a second lost replica no longer saw it. `lost_timeout_s` used the same rule.

**Fix.** No store is declared lost or removed while two replicas of a group, itself included, are incomplete. The map does not say which groups a store has held, so any such group delays it.

**Tests.** `Placement.SecondStoreIsGivenUpOnlyOnceTheFirstOneIsCopied`.
