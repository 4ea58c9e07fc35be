# WRONG-53: a mute on a long round trip gave `CUCKOO_DATA_LOSS`

**Found by.** An independent tester of the fixes, rooms.

**Symptom.** At a round trip of 320 ms, a singer who muted themself abandoned 5 to 8 frames.

**Cause.** The lead and the downlink exceeded the 300 ms that the fix of SEC-7 had left.

**Fix.** That of [LOSS-23](bug-LOSS-23-old-client-stalls-after-mute.md).

**Cost.** Likewise.

**Tests.** `MixRoomTest.SavesTheSecondAfterAMuteThatTheClientHasNotHeardOf`; `tests/repro/mixer/online_mute_abandons_frames.py`.
