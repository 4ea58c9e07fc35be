# WRONG-91: saved frames counted in `abandoned_frame_count`

**Found by.** A lead from reading; reproduced by a developer, clients.

**Symptom.** After a kill with a full spool, or a full disk and shared memory, the upload reported too many abandoned frames: 1,313 where 728 were lost. After the fix it reported 748 for 734.

**Cause.** A log records only the first pending position. Live frames that the mixers saved before an older backlog follow it, so recovery counted them if they had not been written.

**Fix.** A checkpoint that leaves frames out states how many of them are settled, in the existing `lost_pending_frame_count`. A backlog record omits them from its count.

**Cost.** One pass over the unwritten frames per checkpoint and copy, only while there is no space.

**Tests.** `SpoolTest.FramesSavedAfterAnUnsavedOneDoNotCountAsLost`, `tests/repro/known/saved_frames_counted_as_abandoned.py`.

**Still open.** An unwritten frame that is saved after the last checkpoint, or even after the kill, still counts. Only the stores know of it, and an upload token cannot read a take.
`SpoolTest.FramesSavedJustBeforeAKillWithoutSpaceShouldNotCountAsLost` is the expected failure.

No fix is possible in the client alone: a frame in flight at the kill leaves the same files whether or not a mixer saves it. A fix needs an upload response that counts the stored frames of a range, which was not attempted.

**Outcome.** The upload asks a coordinator which of the missing frames the finished take lacks. See [the rule](../spool-unknown-outcome.md). Tests: `SpoolTest.FramesThatAMixerSavesAfterTheLastCheckpointDoNotCountAsLost`, `UploadPermissionTest.MissingFramesAreCountedOnceTheTakeIsFinished`.
A review found the count too high in two more cases, both fixed: past the 10,000 ranges that a manifest lists for a stem, and after the upload period, when the request was refused and every missing frame counted.
