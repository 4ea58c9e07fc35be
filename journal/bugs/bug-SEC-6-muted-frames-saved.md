# SEC-6: a muted member could have frames saved

**Found by.** Known from reading (unknown segment); independent tester, guards (mute before the take)

**Symptom.** A mixer saved 250 of 250 muted frames whose stamps named a segment that did not exist, and 300 of 300 from
a mute that had begun before the take.

**Cause.** Mixers listed the muted periods and accepted everything else. Uploads listed the allowed periods and refused
everything else.

**Fix.** Both use `protocol::CapturePermit`, which accepts a frame only at a position of the take and inside a window of
its own run.

**Cost.** Two more lookups per saved frame on the mix thread.

**Tests.** `MixRoomTest.SavesADeclarationButNoFutureOrMutedPosition` and
`CaptureWindowsTest.PermitExcludesEveryMutedPeriodExceptItsSkew`, both stricter than the versions that they replace;
`tests/repro/known/muted_frames_saved_under_unknown_segment.py`,
`tests/repro/privacy/muted_audio_saved_after_unmute.py`.
