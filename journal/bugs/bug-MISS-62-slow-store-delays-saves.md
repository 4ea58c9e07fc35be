# MISS-62: one slow store delays saves by a commit to etcd (fixed)

**Found by.** An independent tester, take store.

**Symptom.** With one slow store, the p99 age of unsaved audio rose from 260 to 320 ms, and to between 600 and 740 ms with a slow or frozen etcd too
(one run of 8 s each). S20 promises that one slow store delays no save.

**Cause.** The fix of [LOSS-7](bug-LOSS-7-hidden-rollback.md): without the third replica's acknowledgement, a mixer reports a chunk as saved only once etcd
has the write marks of the other two.

**Fix.** None. Confirming the chunk before its marks are recorded would restore LOSS-7, which is worse, so that fix stays. Recording the marks on other nodes than etcd was not tried.

**Test.** Expected failure: `Fault.KnownIssueOneSlowStoreDelaysSavesByACommitToEtcd`, which also keeps the delay under 1 s.

## Outcome

Fixed by [the quorum rule without exceptions](../take-store-quorum-without-exceptions.md): a save returns at the second acknowledgement. Test: `Fault.SlowEtcdBesideASlowStoreDelaysNoSave`.
