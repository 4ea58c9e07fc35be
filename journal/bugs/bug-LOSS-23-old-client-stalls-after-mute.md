# LOSS-23: an app on the previous libcuckoo stopped saving after a late mute

**Found by.** An independent tester of the fixes, rooms.

**Symptom.** It heard of its mute 0.5 s late. 61 s later nothing more was saved, and without a spool 705 frames were lost.

**Cause.** The fix of SEC-7 cut the mixers' grace after a mute from 1 s to 300 ms. That client resends frames of the first second for ever,
so its saved end never advanced.

**Fix.** The grace is 1 s again, in mixers and clients. It still ends once the client reports the mute as applied.

**Cost.** That part of SEC-7 is open again.

**Tests.** `MixRoomTest.SavesTheSecondAfterAMuteThatTheClientHasNotHeardOf`; `tests/repro/mixer/previous_client_stalls_after_mute.py`.
