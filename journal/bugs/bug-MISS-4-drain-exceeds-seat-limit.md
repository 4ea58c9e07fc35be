# MISS-4: a drain put a peer at up to twice its seat limit

**Found by.** Independent testers, operator and mixer.

**How it showed.** `tests/repro/operator/drain_overloads_one_mixer.py` gave 320 seats at a limit of 240 without any
fault. `tests/repro/operator/drain_ignores_seat_limit.py` and `tests/repro/mixer/drain_exceeds_seat_limit.py` gave twice
the limit.

**Cause.** The peers' free seats were cached from an earlier move and never refreshed. A target needed no free seats,
and a full standby still outranked a draining primary.

**Fix.** Each choice uses the peer's last status, less the seats on their way to it. A room reports draining only while
a target is below its limit, and a full standby reports the lowest rank. Both ends check, because many singing rooms
move within one of the standby's rounds.

**Cost.** A drain without enough seats waits, so SIGTERM can reach `drain_timeout_s`; the rooms then fail over as in a
crash. One optional field in `PeerStatus`.

**Tests.** `Admission.DrainWaitsUntilAPeerIsBelowItsSeatLimit`.
