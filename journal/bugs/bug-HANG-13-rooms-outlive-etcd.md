# HANG-13: mixers went on recording rooms that etcd had lost

**Found by.** An independent tester, operator.

**How it showed.** 130 s after etcd was replaced, a take was still open and its seats reserved, while `stop` got 404
(`tests/repro/operator/take_stays_open_after_etcd_loss.py`).

**Cause.** A mixer saw the missing record only at its next write, and coordinators forwarded no more commands.

**Fix.** When etcd's history id changes, every primary reads its record again, and so seals its takes.

**Cost.** One read per room after a replacement.

**Tests.** `SingingRoom.TakeIsSealedWithoutACommandAfterEtcdIsReplaced`.
