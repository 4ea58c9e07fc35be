# LOSS-36: outdated checkpoints filled the spool of a singer who muted often

**Found by.** An independent tester of the fixes, client.

**Symptom.** An offline app toggled `cuckoo_set_muted` as a noise gate does. Its spool grew with the square of time, to 1,170 bytes per frame after 160 s instead of 196.
A kill loses the frames past the limit.

**Cause.** Each checkpoint lists every captured range, in up to 30 kB. It went into the file with the frames, which stays until they are saved.

**Fix.** With over 100 pending frames, a checkpoint above 1 KiB gets its own file, after the frames' file is synced. The existing rule removes that file two checkpoints later. The format is unchanged.

**Cost.** In that state, each checkpoint creates and syncs two files, and a file holds only 0.4 s of frames. Smaller checkpoints still add up to 1 KiB per 0.4 s.

**Tests.** `SpoolTest.TheCheckpointsOfATakeWithManyGapsLeaveTheSpaceToItsFrames`, which lost 1,120 of 5,000 frames without the fix, and `tests/repro/client/checkpoints_fill_spool_under_noise_gate.py`.

**Regression.** An independent tester found that those four syncs per 0.4 s fell 18 s behind on a disk whose syncs take 200 ms. While an earlier checkpoint is unsynced, the next now goes with the frames.

**Still open.** On such a disk, those checkpoints still accumulate. `SpoolTest.CheckpointsGetNoFilesOfTheirOwnWhileASyncIsPending` tests the regression and has the expected failure.
