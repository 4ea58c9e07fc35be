# WRONG-368: an outage that spanned a play was not declared

**Found by.** Independent tester, in the detection of [missed audio](../missed-audio.md)

**Symptom.** An app was suspended for 8 s, and the host played meanwhile. The stem lacked 380 frames and was complete. The end of a pause and a host's unmute had the same effect.

**Cause.** The ticks of the outage were stamped once, before the session had received the late events.

**Fix.** `MissedFrameFinder` keeps the last 64 gaps, and examines them again from the tick of each new segment or unmute. No frame is due before the current seat or the last unmute.

**Cost.** An app that is suspended over both a play and its stop can declare more frames than the song had. A client that loses its seat before it hears of the play still declares none.

**Tests.** `CaptureLossTest.ASuspensionThatSpansAPlayIsDeclared`, and its variants for a pause and an unmute.
