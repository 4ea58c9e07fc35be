# WRONG-62: a closed room confirms a command that it never applied (open)

**Found by.** An independent tester of the fixes, coordinator.

**Symptom.** A command that reuses an id with another user or issuer gets 200, and an event that never happened.

**Cause.** The fix of MISS-16 matches a retry in `closed_room.cpp` by id and kind only.

**Fix.** None yet. Keeping 16 bits of the user id, as for WRONG-54, should do.

**Tests.** `tests/repro/history/closed_room_confirms_other_command.py` fails.
