# WRONG-37: the limits on singers, removals and app runs were misapplied

**Found by.** Independent testers, mixers and guards

**Symptom.** A take with 64 singers refused a listener, but let a seated listener become the 65th singer. One of 256
removed users could not be removed again. LOSS-16 and WRONG-17 cover the limits on app runs and the song's end.

**Cause.** The singer limit was checked where a free seat is assigned, whatever the role. The removal limit ignored an
existing entry.

**Fix.** Each limit applies only to a request that would add an entry.

**Cost.** None.

**Tests.** `RoomLimitTest`, `tests/repro/mixer/take_and_room_limits.py`.
