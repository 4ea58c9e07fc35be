# SEC-7: audio from after a mute or removal was saved

**Found by.** Independent tester, guards; also known from reading

**Symptom.** 9 s stayed in the take if they were uploaded ahead of time, and 1.3 s if they were streamed.

**Cause.** Uploads could be 10 s ahead of the room's clock and streams 2 s. Mixers added a grace of 1 s to the window's
300 ms.

**Fix.** Nothing over 300 ms ahead is acknowledged. A coordinator holds such an upload until its ticks have come, and
reads the take again. A mixer waits for the resend. A client that sends new frames after reporting
its mute as applied has none saved from then on.

**Cost.** A coordinator whose clock is behind delays the upload
of recent frames by as much.

**Tests.** `UploadPermissionTest.FramesUploadedAheadDoNotOutlastARemoval`,
`MixRoomTest.SavesADeclarationButNoFutureOrMutedPosition`, `tests/repro/privacy/upload_ahead_outlasts_removal.py`,
`tests/repro/known/audio_saved_just_after_mute.py`.

**Rejected and remaining.** Filtering at the seal would drop acknowledged frames. An offline singer keeps the documented
300 ms at each edge of a mute, because its capture can be that far from the room's clock.

Removing the mixers' grace of 1 s was undone (LOSS-23). A client that has not heard of its mute, or says so, is saved for that second.

**Why the second stays.** A mixer has three answers to a frame of that second. If it acknowledges the frame, the take must have it. If it
refuses, libcuckoo of f00763d resends it for ever and saves nothing more (LOSS-23). A new answer, "discard this frame", would be ignored by that library
in the same way, and a client that wants to be saved can claim to be that library. A fix therefore has to wait until those apps are no longer
served. This is reasoning; nothing more was built. `MixRoomTest.ExpectedFailureSec7SavesNothingPastTheSkewAfterAMute` shows it.

The earlier library could be made to upload, and so learn of the refusal, by announcing the mute with a tick that is 700 ms too early. That would not help a singer whose lead and
downlink exceed 300 ms, who would again get `CUCKOO_DATA_LOSS` while online (WRONG-53). A member who delays its own acknowledgements sends the same packets as that singer.

**Many mutes (fixed).** The record holds 64 windows per singer, and a merge of two used to admit the muted ticks between them. A merged window now lists those gaps, at 2 to 6
bytes each. After 2,000 in a take, an unmute of that singer gets 409 until the stop, and a new join starts muted. At first that join got 409 too, which broke L16. Without a limit, eight hours
of mutes would not fit in a participant blob of 32 KiB. After the stop, gaps beyond 2,100 are admitted, which affects only
frames past the take's end. Nodes of earlier releases ignore the list. Tests: `CaptureWindowsTest.EveryOneOfManyMutesStaysExcluded` and `CaptureGapLimitTest`.

**Outcome.** The second is gone; the skew of 300 ms stays. See [refused frames](../refused-frames.md). Tests: `MixRoomTest.RefusesFramesPastTheSkewOfAMuteAndPastTheSongsEnd`, `OutageTest.MuteThatArrivesLateSavesNothingPastTheSkewAndIsNoLoss`.
