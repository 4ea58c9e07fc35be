# MISS-11: a device with 900 ms of latency misses the start after a play or seek (not fixed)

**Found by.** Known; shown by an independent tester, known bugs

**Symptom.** With 450 ms each way, the stem lacks 300 to 320 ms after each play and seek.

**Cause.** A singer's device must output a position one device round trip, plus the uplink's delay, before the room
mixes it. That is over 900 ms, and a command is announced about 620 ms ahead.

**Fix.** None was built. By reasoning, each option breaks another promise. A longer notice exceeds the documented 840
ms, and at 500 ms each way the limit of 1 s too. Starting that singer's track late makes every frame 300 ms late, beyond
the deadline's cap of 200 ms, so the singer is never heard; resampling would need over 5 minutes to catch up. Skipping
later loses the same length in mid-phrase. The singer therefore joins at the current position, as any member who is told
late does. The stem is complete because it has every frame that was captured, and it lists the rest in `holes`.

**Cost.** None.

**Tests.** `tests/repro/known/high_latency_singer_misses_start.py` still fails.
