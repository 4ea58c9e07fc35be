# SEC-2: an erased user stayed in the room's record

**Found by.** Three independent testers (API, history and privacy), and the manual's own caveat.

**How it showed.** After a complete erasure, any member's resumption returned the user's id and name in `recent_events`,
and the room's value in etcd kept them (`erased_user_in_join_grant.py` in `tests/repro/api`, `history` and `privacy`;
`tests/repro/known/erased_user_left_in_etcd.py`).

**Cause.** An erasure changed the stores and the event feed, but no room.

**Fix.** The index remembers which users each record may name. For each such room, the coordinator has the primary
commit an `erase_user` event, and reports `is_complete` only if it then reads the record without the id. The event
removes the id and name from the user's events, also in the announcements over UDP. Revocations and restrictions keep a
hash in place of the id, so they stay in force. Members receive the event, so it names the user only by the sequence of
their last event.

An event without its user cannot be applied by a reader that is behind. So the primary waits until the user's last event
is 1.5 s old. A standby that is still behind takes the whole record. A join grant omits those events if the client would apply them
([WRONG-75](bug-WRONG-75-erasure-hides-take.md)), which makes the client take the state. A client that gets them over UDP drops the stale member at the erase event, which lists the
seated members.

**Cost.** A new command kind and optional record fields. An erasure takes one commit and two reads per room, and up to
1.5 s longer just after the user has left. An indexer parses every event when it lists the rooms. An app on an earlier
libcuckoo that is offline from before the user's leave until after the erasure, and then catches up over UDP, lists that
user until it next takes the room's state.

**Tests.** `ErasureTest.LeavesNoIdInAGrantOrInEtcdAndKeepsTheRevocationAndTheMute`; both `RoomErasureTest` cases cover
readers that are behind.

**Failed attempts and wrong guesses.** The first design sent no announcement from before the erasure. A client asks for
the state only once it is 64 events behind, so it would have stalled. Replacing the id by a hash in the events would let
any member confirm a guessed id.

**What remains.** Whoever has the cluster secret can confirm a guessed id against the record's hashes until the room
closes. etcd's log keeps the encrypted old values.
