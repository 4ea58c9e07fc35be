# MISS-76: checkpoints took a full spool past its limit

**Found by.** An independent tester, sanitizers.

**Symptom.** An app with a full spool sang six takes that could not be saved. Within 80 s the directory was up to 167 kB above 128 MiB.

**Cause.** A log whose frames do not fit repeats its checkpoint every 0.4 s, and its file was replaced only at 48 KiB. Three such logs filled the checkpoints' reserve of 128 KiB.

**Fix.** While no frame fits, a file is replaced at 1 KiB.

**Cost.** Meanwhile, each such log creates and removes a file every second or two.

**Rejected.** Skipping unchanged checkpoints would not bound those that change during the song. It would also keep saved frames on the disk, because only the second checkpoint after them removes their file.

**Tests.** `SpoolTest.CheckpointsOfTakesPastTheLimitStayWithinIt`, `tests/repro/client/checkpoints_exceed_spool_limit.py`.

**Still open.** Every log needs its checkpoints to report its loss. The reserve holds those of 60 takes, and that test has the expected failure for 250.
