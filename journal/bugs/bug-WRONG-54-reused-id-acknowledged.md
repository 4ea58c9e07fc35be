# WRONG-54: a command with another command's old id got 200

**Found by.** An independent tester of the fixes, rooms.

**Symptom.** A mute with the id of another user's mute, 66 commands earlier, was acknowledged and not applied.

**Cause.** The fix of WRONG-24 left the user id out of the hash that it keeps, for the sake of erasure.

**Fix.** The hash has 16 bits of the user id. For a closed room, see WRONG-62.

**Cost.** None.

**Tests.** `CommandHistoryTest.OldIdOfACommandForAnotherUserIsAConflict`; `tests/repro/mixer/reused_id_acknowledged.py`.
