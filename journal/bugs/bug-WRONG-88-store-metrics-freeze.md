# WRONG-88: a store's trust and repair metrics froze while etcd was unreachable

**Found by.** A developer of the take store, in the output of [WRONG-81](bug-WRONG-81-rebuilt-store-ignores-replacement.md)'s script.

**Symptom.** A damaged store showed a `cuckoo_store_trust` of 2. `cuckoo_store_incomplete_takes` kept its last value too.

**Cause.** Both come from the store's report, which it computed only after a successful read of etcd.

**Fix.** It computes the report in any case. A rebuild without etcd now also deletes `damaged-*`.

**Cost.** None.

**Tests.** `Trust.MetricFollowsTheTrustWhileEtcdIsDown`.
