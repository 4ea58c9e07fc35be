# HANG-19: `etcd rejoin` hung while another of five members was down

**Found by.** An independent tester, operator.

**How it showed.** The command removed the member, and then ran for minutes without a message
(`tests/repro/operator/rejoin_with_second_member_down.py`).

**Cause.** By default etcd adds a member, even a learner, only while all voters are connected. The command retried that
refusal silently.

**Fix.** `cuckoo up` and the packaged settings pass `--strict-reconfig-check=false`. The command's own steps cannot cost
the quorum: it removes only a member that does not answer, a learner does not vote, and etcd still promotes only one
that has caught up. No request can override the check, so the script now uses the setting too. While it waits, the
command prints etcd's reason every 10 s.

**Cost.** An existing cluster must add the setting. `etcdctl member add` and `remove` then no longer refuse a change
that loses the quorum.

**Tests.** `RealProcessEtcdRejoinTest.NeedsOnlyAQuorumOfTheOtherMembers`.
