# WRONG-84: the backing position was -1 in mid-song after a stall

**Found by.** Independent tester, history

**Symptom.** After 60 stalls of a singer's app, `cuckoo_get_backing_position` had returned -1 for 21 blocks of the song.

**Cause.** A block that starts in the silence of a resynchronization plays no position. So does one in a listener's underrun.

**Fix.** Such a block holds the last position, until the room pauses or stops or the session ends.

**Cost.** One comparison per audio callback, and a lookup in the timeline for a silent one.

**Tests.** `BackingPositionTest`, `tests/repro/history/backing_position_after_stall.py`.
