# MISS-434: closed rooms make a healthy cluster refuse new ones (partly fixed)

**Found by.** An independent tester, on real processes.

**Symptom.** A cluster is filled and all rooms are closed, twice within 20 s, each with a vanished singer. The third fill is refused at a third of the capacity.

**Cause.** A closed room frees its reservation, but stays in the session tables of its three mixers until its takes finish. It kept all of its seats there.

**Fix.** Nobody joins a closed room, so it keeps only its members' seats.

**What remains.** A vanished singer can return with unsaved frames, and needs a session on each of the three mixers for that. The tables have four entries per seat of the limit, and a full cluster uses about half. So the refusals need about as many vanished singers within 20 s as the cluster has seats.
Larger tables would also enlarge the engine's channel pool on every thread, and only move that bound.

**Tests.** `ClosedRoomSeatsTest`, whose second test is the expected failure.
