# SEC-343: a recovery forgot the `damaged-*` of a store that was down

**Found by.** A tester, on real processes.

**Symptom.** Erasures were complete after the recovery, and the store returned with the voice in its quarantined files.

**Cause.** Only the store's report in etcd had that flag while it was in the map.

**Fix.** The map has the flag too, and a recovery writes a report with it.

**Tests.** `ClusterRecovery.RemembersTheQuarantinedFilesOfAStoreThatIsDown`.
