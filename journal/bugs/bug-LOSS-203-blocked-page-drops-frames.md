# LOSS-203: frames beyond a queue of 1,024 were dropped uncounted

**Found by.** Independent tester, clients

**Symptom.** A Firefox page that was blocked for 25 s while singing over WebSocket lost all live audio, and 189 frames of a complete stem.

**Cause.** A Worker's WebSocket in Firefox waits for the main thread of its process, which stalled the session. The audio thread's queue then overflowed silently. By reading, two more paths dropped queued frames after a stall: a mute that was received before the queue was read, and the session's timer, which closed an idle segment first ([LOSS-363](bug-LOSS-363-stall-at-a-stop-drops-frames.md)).

**Fix.** In Firefox the WebSockets live in a SharedWorker, which runs outside the process of a cross-origin isolated page. Every client reads the queue before it handles a datagram, and closes no segment in the first poll after a stall. Frames that still overflow are [declared](../missed-audio.md), however few.

**Cost.** In Firefox, each WebSocket message passes through another process. Its delay was not measured.

**Tests.** `tests/browser/firefox_test.js`; `CaptureLossTest.FramesThatOverflowTheQueueAreDeclaredHoweverFew`, `AStallOfTheNetworkThreadAcrossASeekLosesNothing`.
