# WRONG-40: rooms listed standbys that did not hold them

**Found by.** Independent testers, mixer and operator.

**How it showed.** With mixers of 8, 8 and 1 threads, rooms listed 528 standbys and 390 held them, and the small mixer
refused rooms without a reason (`tests/repro/mixer/small_mixer_listed_as_standby.py`). A standby with an unreachable
media port raised no alert (`tests/repro/operator/unreachable_standby_raises_no_alert.py`).

**Cause.** Standby roles filled the small mixer's session table, and a standby that refused stayed listed. The metric
counted listed standbys.

**Fix.** A thread keeps table space for the rooms that it can admit, and reports the rest to its peers. They choose only
threads with space, and drop a standby that refuses. The metric also counts rooms with a standby whose heartbeats fail.

**Cost.** One optional field in `PeerStatus`. A standby that is only unreachable stays listed when no other exists,
because the primary may be the one that is cut off.

**Tests.** `Admission.RoomsListASmallMixerOnlyIfItHoldsThem` and `Admission.StandbyWithoutHeartbeatsCountsAsMissing`.
