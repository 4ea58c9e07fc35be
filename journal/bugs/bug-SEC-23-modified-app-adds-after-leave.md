# SEC-23: a modified app can add to its own stem through a cut-off mixer

**Found by.** A review of the [capture fences](../capture-fences.md), by reading.

**Cause.** A run's own leave and its last declaration wrote no fence, because the run had said that it had stopped. A mixer that missed either still accepted that run's frames.
After the last declaration, a later mute or removal ended no capture, and so wrote no fence either.

**Fix.** Every end of a capture window has a fence, whoever asks for it.

| The window ends by | Its fence |
|---|---|
| A run's own leave | As for a mute. It gets 503 without two stores, and `has_unfenced_leave` is gone |
| The last declaration | The seal's last write, which makes the take readable on two stores, carries the permanent fence of each participant whose last window is closed |
| A mute between the `seal_take` event and that write | The permanent fence, written before the commit |
| The last declaration of a later take, if the run had not settled at this one's seal | The permanent fence, written before that `seal_take` event. Only such a run costs its seal a round trip |

The same search found three ways in which the room forgot a window that was still open, so that no later mute reached it, for uploads either:
a run resumed after a timeout, a run settled in another take, and a new primary sealed a take without having seen the last declaration. The first now keeps its entry, and the others close the window.

| Option | Why it is not built |
|---|---|
| A fence for each singer before each stop or seal | One more store sync for each of 167 takes a second at the peak |
| A seal stops all mixers for all singers | A cut-off mixer could no longer save an honest singer who has missed the stop |
| Write the fence of a leave after its commit | A primary that fails in between leaves none |

**Tests.** `SaveFenceTest.OwnLeaveFencesARunThatSingsOn`, `SettledRunTest`, `UnsettledCaptureTest`, and 3 planted faults in `models/save_fence.pml`.
