# WRONG-62: a closed room confirms a command that it never applied

**Found by.** An independent tester of the fixes, coordinator.

**Symptom.** A command that reuses an id with another user or issuer gets 200, and an event that never happened.

**Cause.** The fix of MISS-16 matches a retry in `closed_room.cpp` by id and kind only.

**Fix.** A closed room keeps the same hashes as an open one, with 16 bits of the user id, and the coordinator matches a retry with
the mixer's own `find_first_result`.

**Cost.** The coordinator's library depends on the mixer's. One other user in 65,536 has the same hash, as in WRONG-54.
The stored value has another form than in unreleased builds since MISS-16, so beside those a retry can get 404 or 409. f00763d has no such value.

**Tests.** `ClosedRoomTest.IdOfACommandForAnotherUserIsAConflict`; `tests/repro/history/closed_room_confirms_other_command.py`.
