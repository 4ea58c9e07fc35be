# MISS-15: refused rooms stayed open

**Found by.** An independent tester, history.

**How it showed.** With etcd's syncs at 400 ms, rooms whose requests had been refused were still open 20 s after etcd
had recovered (`tests/repro/history/refused_room_stays_open.py`).

**Cause.** The coordinator tried once to close such a room, at the time when etcd was too slow for it. It did not try at
all if an offer's conflict was followed by a failed read, or if the write committed over 10 s late.

**Fix.** One loop per refused request reads the record, releases the key and closes the room, and repeats every 2 s
until that succeeds or the creation's lease has expired. If the record is absent, it claims the room's id itself, so
that no later copy can create the room.

**Cost.** One write for a refused request whose offer timed out without creating the room.

**Tests.** `AdmissionTest.ClosingARefusedRoomIsRetried` and `OfferDeliveredLongAfterTheRefusalCreatesNoRoom`; the fence
is in `models/room_creation.pml`.

**What remains.** If the coordinator dies first, the room closes after its two idle minutes.
`AdmissionTest.KnownIssueRefusedRoomStaysOpenIfItsCoordinatorRestarts` is the expected failure.
