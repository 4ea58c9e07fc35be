# LOSS-36: outdated checkpoints filled the spool of a singer who muted often

**Found by.** An independent tester of the fixes, client.

**Symptom.** An offline app toggled `cuckoo_set_muted` as a noise gate does. Its spool grew with the square of time, to 1,170 bytes per frame after 160 s instead of 196.
A kill loses the frames past the limit.

**Cause.** Each checkpoint lists every captured range, in up to 30 kB. It went into the file with the frames, which stays until they are saved.

**Fix.** With over 100 pending frames, a checkpoint above 1 KiB gets its own file, after the frames' file is synced. The existing rule removes that file two checkpoints later. The format is unchanged.

**Cost.** In that state, each checkpoint creates and syncs two files, and a file holds only 0.4 s of frames. Smaller checkpoints still add up to 1 KiB per 0.4 s.

**Tests.** `SpoolTest.TheCheckpointsOfATakeWithManyGapsLeaveTheSpaceToItsFrames`, which lost 1,120 of 5,000 frames without the fix, and `tests/repro/client/checkpoints_fill_spool_under_noise_gate.py`.

**Regression.** An independent tester found that those four syncs per 0.4 s fell 18 s behind on a disk whose syncs take 200 ms. While an earlier checkpoint is unsynced, the next gets no file of its own.

**Slow disks (fixed).** Those checkpoints then went with the frames, and still accumulated: with syncs of 0.5 s, a kill lost 504 frames on real processes, and now loses none.
A recovery already adds the frames after the last checkpoint to the declaration. So while a sync is pending, a copy that has every frame only syncs them, and
defers a large checkpoint until the disk is idle, or until it costs at most 16 bytes per new frame. A final checkpoint is never deferred.

In that state the newest checkpoint can be about 40 s old (computed for 30 kB). After a kill, the frames that were saved meanwhile are uploaded again, and the checkpoint cannot count
those of them that damage to both copies has hit. A separate file for each checkpoint was rejected for its syncs, and a checkpoint of differences because earlier libraries could not read it.

Tests: `SpoolTest.CheckpointsOnASlowDiskLeaveTheSpaceToTheFrames`, `CheckpointsGetNoFilesOfTheirOwnWhileASyncIsPending`, `ADeferredCheckpointIsWrittenOnceTheDiskIsIdle`,
`tests/repro/client/checkpoints_fill_spool_on_slow_disk.py`.
