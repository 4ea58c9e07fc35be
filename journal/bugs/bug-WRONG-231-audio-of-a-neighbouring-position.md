# WRONG-231: after missed callbacks, frames had the audio of another position

**Found by.** The [release check](../release-check-core.md#the-other-flags), on overloaded phones

**Symptom.** 41 stems had 4 to 14 frames with a neighbouring position's tone. In the simulator, 12 dropouts of 210 to 320 ms gave 19 such frames, and 12 of 10 to 120 ms gave 16.

**Cause.** Input is matched with the output of one round trip earlier by counting samples. After a dropout, the next round trip of input was sung after it, but was matched with positions before it.
The frame at the end of the jump was also part silence.

**Fix.** `CaptureSchedule` discards the frames from the dropout to the end of the jump, if the dropout is at least a round trip and 15 ms long. The long dropouts then leave no such frame.
Around every jump, the declaration's new `unverified_ranges` lists the frames that remain, and the stem reports them in `unverified_timing_ranges`.

**What remains.** A dropout under 200 ms looks like a late thread for two callbacks, and a frame that ends in those is already sent. It stays in the stem, as unverified. Holding frames back would add that time to every voice's lag.
On a device whose callbacks are very uneven, the detection can take 1 s, and the mark then misses the frames.

| Option | Result |
|---|---|
| Discard at every jump | A dropout of 10 ms would cost a round trip of the voice, and a starved device would save nothing (not built) |
| Only mark | Leaves audio that is seconds off after a long stop (not built) |

**Cost.** A hole grows by up to a round trip and two frames. A native app's stem can now have `unverified_timing_ranges`.

**Tests.** `CaptureLossTest.AudioAfterALongDropoutIsNotSavedAtEarlierPositions`, `FramesAroundAShortDropoutAreDiscardedOrUnverified`. The run on real overloaded phones was not repeated.
