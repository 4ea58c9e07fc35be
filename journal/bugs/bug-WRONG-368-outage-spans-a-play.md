# WRONG-368: an outage that spanned a play was not declared

**Found by.** Independent tester, in the detection of [missed audio](../missed-audio.md)

**Symptom.** An app was suspended for 8 s, and the host played meanwhile. The stem lacked 380 frames and was complete. The end of a pause and a host's unmute had the same effect.

**Cause.** The ticks of the outage were stamped once, before the session had received the late events.

**Fix.** `MissedFrameFinder` keeps the last 64 gaps, and examines them again from the tick of each new segment or unmute. No frame is due before the current seat or the last unmute.

A rejoin after the seat's timeout replaced the state without its events, so that play was still missed. The finder now gets the grant's events too, and [a late stop lowers the count](bug-WRONG-441-outage-after-unheard-stop.md), which could exceed the song's frames.

**What remains.** A client that never gets the play's event, because the room has closed or has had 64 later events, declares the take as empty, as one that was only offline does.

**Tests.** `CaptureLossTest.ASuspensionThatSpansAPlayIsDeclared`, its variants for a pause and an unmute, and `ASuspensionThatSpansAPlayAndTheSeatsTimeoutIsDeclared`.
The expected failure for the rest is `ASuspensionThatSpansASongAndTheRoomsEndIsDeclared`.

**Wrong guess.** The first tests only suspended the app, which then read the events from its socket's buffer and never needed the grant's. They now cut its network too.
