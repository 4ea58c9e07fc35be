# HANG-49: a rejoin does not finish beside a member of the lost etcd (fixed)

**Found by.** An independent tester, operator's tools.

**Symptom.** Two of five control machines were off while etcd was replaced, and then started on their old disks. The rejoin of one had not finished after 40 s, and logged "cluster ID mismatch".

**Cause.** Inferred from the log: the learner takes its cluster id from the first peer that answers, which was the other old member.

**Fix.** Not reached. The runbook now stops all old members first. Doing so and repeating the rejoin worked in the tester's one attempt.

**Test.** `tests/repro/operator/rejoin_beside_old_member.py` is the expected failure.

**Outcome.** etcd sorts the peer URLs and takes the first answer, and it requires every member in `--initial-cluster`, so the old member cannot be left out. The command now asks each peer URL for its cluster id first, and fails at once with the old member's URL, having changed nothing.
