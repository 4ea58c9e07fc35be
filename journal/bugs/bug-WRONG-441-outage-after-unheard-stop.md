# WRONG-441: an outage after a stop that the client had not heard of makes a whole stem incomplete

**Found by.** Independent tester, in the detection of [missed audio](../missed-audio.md)

**Symptom.** A singer was offline at the stop, and the device stopped for 2 s after the take's end. The stem had all 303 positions, but `missed_frame_count` was 99, and the session ended with `data_loss`.

**Cause.** The client declares missed frames by the commands that it has heard. The declaration has a count and no positions, so nothing subtracts those after a late stop, pause or mute.

**Fix.** A take's count is now a function of the gaps and of the events received so far, and no longer a sum that only grows. `MissedFrameFinder` keeps each gap's due ticks. Every event that changes what is due
(a segment, a mute, an unmute, a removal) discards them from its tick on, finds them again, and passes the difference to the declaration. The same path adds frames after a late play, which had code of its own.
A rejoin with a new seat replays the grant's events through it. The session's result comes from the same counts.

The app's event cannot be taken back. If no mix of the gap's first tick has arrived, its message now says that a command may have ended the capture.

**Rejected.** Declaring the positions, so that the stores subtract those after the take's end (not built). It would also cover a client that never hears of the stop, but needs a new field with a quota, and the client would still have to correct its own result.

**What remains.** A run that leaves or is killed before the command arrives keeps its count: it cannot know. Only the rejected design would correct that take. A mute whose event is more than 64 events old has no known tick, and lowers no count.

**Tests.** `CaptureLossTest.AnOutageAfterAStopThatArrivesLateLeavesTheStemComplete`, which was the expected failure, its variants for a pause, a mute, a removal and a lost seat, and `ALateStopKeepsTheFramesThatWereMissedBeforeIt`.
The expected failure for the rest is `AnOfflineSingerWhoLeavesBeforeHearingOfAStopHasACompleteStem`.

## What a tester found in the fix

- **It hid a loss.** After a rejoin with a new seat, a pause whose event was gone erased every later missed frame: 500 became 0, and the take was complete. Without knowing since when the member could capture, the finder now removes only the ticks that no take records. `AnUnheardPauseWhoseEventIsGoneKeepsALaterOutage` shows it.
- **Still open:** a removal, a close, or a mute after the seat's timeout never reaches the client with its tick, so frames after it still count. The removal has an expected failure. A pause and play that arrive late also report one outage to the app twice.
