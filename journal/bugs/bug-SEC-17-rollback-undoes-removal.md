# SEC-17: a return to f00763d after an erasure lifted other users' removals and mutes

**Found by.** An independent tester, operator's tools.

**Symptom.** In an open room, one user was removed, one muted and a third erased. After the mixers had returned to f00763d, the first could join again, and the second was unmuted.

**Cause.** The fix of [SEC-2](bug-SEC-2-erased-user-in-room-record.md) replaced the user id by a hash in every revocation and restriction, because the event must not name the erased user.
f00763d matches only ids.

**Fix.** The event has the indexes of that user's entries, and only those are hashed.

**Cost.** Two optional fields in the event. f00763d still cannot read the entries of the erased user, since it would need the id that was erased.

**Tests.** `RoomErasureTest.OtherUsersKeepTheEntriesThatEarlierMixersRead`, `tests/repro/operator/rollback_undoes_removal.py`.

**What remains has no fix.** f00763d compares a ticket's user id with the entry's, and has no other check. A record that it could match would contain the erased id, which the first test forbids.
Keeping the id, and the erasure incomplete until the room closes, would break P9 in every cluster for the sake of a downgrade.
`ErasedUserRollbackTest.KnownIssueEarlierMixersCannotMatchTheRevocation` and `tests/repro/operator/rollback_undoes_removal_of_erased_user.py` are the expected failures.

**Outcome.** A node of an earlier release can read neither etcd's keys nor a store's directory, so there is no return. See [the version boundary](../version-boundary.md).
