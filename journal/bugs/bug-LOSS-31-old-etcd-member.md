# LOSS-31: an old etcd member took over the cluster that replaced its own

**Found by.** An independent tester, operator's tools.

**Symptom.** Two members lost their data while the third machine was off, and the operator followed the runbook. When the third booted, etcd stopped answering
in six of eight runs. In two, the old member became the leader, and old rooms returned.

**Cause.** etcd derives its cluster and member ids from the peer URLs and a token. The runbook kept the token, so the new cluster accepted the old member's Raft messages.

**Fix.** The runbook sets a new token. The old member then has no leader, so nodes avoid it until it rejoins. The runbook for `cuckoo up` deletes all members' data at once.

**Cost.** The operator chooses a name.

**Test.** `tests/repro/operator/old_etcd_member_takes_over.py`, which runs the runbooks' commands.
