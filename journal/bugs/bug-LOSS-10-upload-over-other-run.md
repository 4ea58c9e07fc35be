# LOSS-10: an upload confirmed frames that it discarded

**Found by.** Independent testers, clients and request history

**Symptom.** A phone uploaded to a finished take at positions that the same user's tablet had sung. It got 200 without
refusals, although 265 of 363 frames were not stored, and the take never became complete.

**Cause.** `plan_upload` skipped every position that the stem had, before it looked at the uploading run's capture
windows.

**Fix.** A stored position counts as saved only inside the run's own windows, or if the user had only one run in the
take. Other positions are in `refused_ranges`, as they are while the take is open. A second fix in the same function: an
upload to a take whose description was lost got a final 403 as soon as one coordinator's wall clock was two minutes past
one store's. That timeout now runs on the coordinator's monotonic clock, from the first upload that it sees for the
take.

**Cost.** That 403 comes up to two minutes later on each coordinator.

**Tests.** `UploadPermissionTest.FramesAtPositionsThatAnotherRunSavedAreRefused`,
`UploadRulesTest.WallClockDoesNotMakeTheRefusalOfARecoveredTakeFinal`, `tests/repro/client/upload_over_other_device.py`,
`tests/repro/history/replaced_device_upload.py`.

**Rejected and remaining.** Testing the window first for everyone would report a loss for frames that a mixer did save
just after a mute. Comparing payloads would cost a store read per upload, and cannot work while the take is open.

## Past 64 windows

**Cause.** The room merged the windows of different runs into one with instance 0, which counted as every run's own.

**Failed attempt.** Commit f0d39be never merged the windows of two runs. The record then exceeded the 5,000 bytes of
`RoomLimitTest.EveryAdmittedRunCanDeclareAndUnmute`, and mixers of f00763d, which merge only at exactly 64 windows, would not have bounded it.

**Fix.** There are still at most 64 windows, but a merged one lists its runs: the low 32 bits of each instance id, and a
number of ticks. Earlier releases keep these fields and ignore them. Ticks that an earlier release merged have no known run. Any run
may add frames there, but a position that is already stored is refused, so that a loss is reported instead of hidden.

**Cost.** 5 to 7 bytes per merged run in the record. In a window that an earlier release merged, a repeated upload reports a false loss.

**Tests.** `CaptureWindowsTest.MergedWindowsKeepEachTickForItsRun`, `UploadRulesTest.StoredFramesInAMergedWindowAreConfirmedOnlyToTheirRun`.
