# HANG-25: an interrupted rejoin left a learner

**Found by.** An independent tester, operator.

**How it showed.** `cuckoo up` was killed during a rejoin. The next start was ready with a member that never voted, so
the loss of one other member stopped admission (`tests/repro/operator/interrupted_rejoin_leaves_learner.py`).

**Cause.** A write-ahead log was taken as proof of a voting member, by `cuckoo up` and by the systemd unit. `cuckoo etcd
rejoin` refused to run again.

**Fix.** The file `DATA_DIR/rejoining` exists from before the learner starts until after its promotion. With it, the
unit does not start, and `cuckoo up` and the command repeat the rejoin. The old data is deleted only after a quorum of
the others has removed that member.

**Cost.** None.

**Tests.** `RealProcessEtcdRejoinTest.InterruptedRejoinIsRepeatedAtTheNextStart`.
