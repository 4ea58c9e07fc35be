# HANG-40: after a loss of etcd, a foreign disk's map and the true one replaced each other for good

**Found by.** An independent tester, operator's tools.

**Symptom.** Every node restarted on a new etcd, and one of four stores had another cluster's disk under its usual id. Takes got 503 and rooms were refused.

**Cause.** A store gave up only against a confirmed map ([HANG-2](bug-HANG-2-foreign-placement-map.md)), and the true map could not be confirmed while that store kept reporting.

**Fix.** Before a store replaces another cluster's unconfirmed map, it reads the reports. If at least two stores with data report that map, and more than report others, it treats
the map as confirmed: it logs that its disk is foreign and stops reporting.

**Cost.** An intact store that starts alone beside two foreign disks gives up too, and needs a restart once they are corrected.

**Tests.** `Placement.DiskOfAnotherClusterUnderAStoresIdYieldsAfterALossOfEtcd` fails without the fix; `tests/repro/operator/foreign_disk_after_etcd_loss.py`.
