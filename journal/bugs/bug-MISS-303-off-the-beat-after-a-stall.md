# MISS-303: a browser's voice is mixed off the beat after a stall of its audio (open)

**Found by.** The [benchmark of the beat](../browser-beat.md)

**Symptom.** The voice is 63 to 95 ms off for up to 0.9 s. The take marks those frames, but the live mix plays them.

**Cause.** An underrun changes the latency by an amount that no browser reports, and a measurement takes three windows.

**Not fixed.** The voice could be left out of the live mix from the hint of an underrun until the next measurement. That needs frames that are saved but not mixed, and with headphones no measurement follows. It was not built.

**Tests.** `EchoMonitorTest.AnUnreportedShiftMovesNoFrameOffTheBeat` is an expected failure.
