# WRONG-52: a cut-off machine serves an old room

**Found by.** An independent tester, recorded histories.

**Symptom.** `GET /v1/rooms/{id}` says "playing" after a stop, a removal and a close were acknowledged elsewhere.

**Cause.** The coordinator asks the replaced primary on its own machine, and neither can reach etcd.

**Fix.** The coordinator reads the record while it asks the primary. The record replaces a status of an earlier epoch or sequence.

**Cost.** One etcd read per request, and the route gets 503 without etcd, as the room list does. A coordinator cannot tell an
outage of etcd from its own isolation. Asking the standbys instead would still be wrong for a room that was placed again.

**Tests.** `RoomRouterTest.StatusOfAReplacedPrimaryIsNotShown`; `tests/repro/history/isolated_machine_serves_old_room.py`.
