# WRONG-39: the status showed a healthy cluster while etcd was full

**Found by.** An independent tester, operator.

**How it showed.** With etcd's `NOSPACE` alarm, every room was refused and `refusal_reason` was empty
(`tests/repro/operator/status_hides_full_etcd.py`).

**Cause.** The reason came from the mixers' loads, and they judge etcd by lease renewals, which a full etcd still
serves.

**Fix.** The status reports the error of the indexer's periodic write. It also reports a write that takes longer than
the 750 ms that an admission allows, which had the same symptom.

**Cost.** None beyond that write.

**Tests.** `StatusTest.NamesEtcdWhileItsWritesFailOrAreTooSlow`.
