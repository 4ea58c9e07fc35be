# LOSS-17: a kill with a full spool disk lost the whole backlog

**Found by.** Known from reading; shown by an independent tester, known bugs

**Symptom.** The disk filled while the singer was offline for 6 s. After a kill those frames were gone, and
`abandoned_frame_count` was 0.

**Cause.** Frames that the disk refused waited in the process's memory only.

**Fix.** A log now has a second, volatile copy in `/dev/shm`, in the same record format. It is written synchronously,
and holds the newest checkpoints and every frame that the disk has not synced. Recovery merges both copies and writes
the result to the disk.

**Cost.** One `write` on tmpfs per recorded frame, on the network thread after the frame is sent;
not measured. While the disk works, the copy holds about 2 s of audio per pending take. It stays until a reboot if the
spool directory is deleted first. Disk files now end at 48 KiB, so that both copies together stay under the previous 80
kB. Checkpoints have new fields, and older spools are read as before.

**Tests.** `SpoolTest.AKillWithAFullOrHungDiskLosesNothing`, `tests/repro/known/kill_with_full_spool_disk.py`.

**Rejected and remaining.** A reserve file on the disk covers only its own size, and neither a read-only nor a hung
disk. A kill still loses the frames past the spool's 128 MiB, or when shared memory is full too; any finite space can
fill. That loss is reported, and the stem stays incomplete.

The first version opened the volatile file for every frame. `failed_spool_disk_gives_complete_stem.py` delays every
`openat`, and so froze the network thread. The file now stays open, and the disk's thread creates its successor.

**Counting without space.** The limit of 128 MiB and the loss beyond it are the documented behaviour, and those frames are
counted up to the last checkpoint (`SpoolTest.CountsTheFramesBeyondItsLimitAfterAKill`). With the disk and shared memory
both full, no checkpoint can be written, and 348 lost frames were reported as 0. An empty file needs no data block, so each checkpoint that
both copies refuse now becomes a file name, with the first pending position and the number of frames. On ext4 and tmpfs, 380 of 381 were then counted.

That costs a creation and a removal on the disk per 0.4 s while both are full. A count of captured frames would have included those that the mixers saved meanwhile.
Tests: `SpoolTest.AKillWithFullDiskAndSharedMemoryCountsTheLostFrames`, `SpoolTest.CountsTheLostFramesOfALogThatNeverHadSpace`,
`tests/repro/known/kill_without_any_space.py`.

**Without inodes, or with a hung disk (fixed).** That name needed a new inode, and a disk that had returned an error. With a frozen disk, 374 lost frames were reported as 0.
Each log now reserves an empty file in shared memory when it opens, and renames it at each checkpoint that shared memory refuses, whatever the disk does. 378 of 393 were then counted.
It costs one inode per open log. Tests: `SpoolTest.AKillWithFullSharedMemoryAndNoInodesOrAHungDiskCountsTheLostFrames`, `ABacklogRecordAheadOfTheDisksCheckpointReportsNoFalseLoss`,
`tests/repro/known/kill_without_inodes.py`, `kill_with_hung_disk_and_full_memory.py`.

**Still open.** A take that begins when neither filesystem can create a file has no log, so its frames are not counted. Reserving files earlier only moves that moment:
an app that starts in that state can leave nothing behind, so no full fix is possible. `SpoolTest.AKillInATakeThatBeganWithoutInodesShouldCountTheLostFrames` is the expected failure.

**Outcome.** The app gets `CUCKOO_EVENT_SPOOL_ERROR` as soon as neither copy can be written, and the counters in file names are deleted. See [the rule](../spool-unknown-outcome.md). Test: `SpoolTest.ATakeThatBeginsWithoutInodesTellsTheAppAtItsFirstFrame`.

That event had two gaps. A hung disk was recognized by four unsynced checkpoints, which a paused take never writes, and a stopped take was not checked although its frames were unsaved.
The age of the oldest pending sync now decides, for every take with unsaved frames. Test: `SpoolTest.TheAppIsToldOfADiskThatHangsJustBeforeAPauseOrAStop`.
