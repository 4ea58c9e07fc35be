# WRONG-341: an isolated store named its healthy peers in an alert

**Found by.** A tester, on real processes.

**Symptom.** `CuckooGroupsWaitForStore` told the operator to start or replace the two stores that worked.

**Cause.** The metric had each store's own view.

**Fix.** A store that does not reach etcd names no silent peer, because it may be the one that is cut off.

**Tests.** `Trust.IsolatedStoreNamesNoHealthyStoreAsAwaited`.
