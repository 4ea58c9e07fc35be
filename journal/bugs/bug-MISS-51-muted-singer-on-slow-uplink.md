# MISS-51: a late mute slowed saving on a slow uplink

**Found by.** An independent tester of the fixes, rooms.

**Symptom.** At 100 kbit/s, a take of 13 s was still open after 100 s.

**Cause.** Since the fix of SEC-7, a mute that was heard 0.6 s late moved the backlog to HTTP, which gets a quarter of the link.

**Fix.** That of [LOSS-23](bug-LOSS-23-old-client-stalls-after-mute.md). A mute that is heard over 1 s late still has that effect.

**Cost.** Likewise.

**Tests.** `MixRoomTest.SavesTheSecondAfterAMuteThatTheClientHasNotHeardOf`; `tests/repro/mixer/muted_singer_on_slow_uplink.py`.

**Open again.** Since 6815ff5c the mixer refuses the frames after a mute, which moves the backlog to HTTP as before the fix. `tests/load/measure_backlog_after_late_mute.py` saved 8 and 10 frames a second, against 19 and 20 on 3f11dee7 (measured, on a loaded machine).

**Fixed again.** The client knows which frames follow a mute. It uploads only those, once the mixers have saved the earlier ones, and the rest of the backlog stays with the mixers. The declaration is uploaded last. The measurement now gives 19 frames a second (control: 18; one run, on a loaded machine). A refusal that no known mute explains, and a rejoin that may have missed a mute, still move the whole backlog. Test: `OutageTest.MuteThatArrivesLateLeavesTheBacklogToTheMixers`.
