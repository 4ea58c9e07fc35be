# WRONG-108: a room was dated by peers' clock readings from before a clock step (fixed)

**Found by.** An independent tester of the fixes, mixer.

**Symptom.** All wall clocks stepped 1 h together, as when a host resumes from sleep. A room created 1 s later had takes whose `started_unix_ms` was 1 h early, and its song skipped 1 h when a sweep recovered it.

**Cause.** The fix of [WRONG-101](bug-WRONG-101-wrong-clock-moves-swept-room.md) extrapolated each peer's last reading, up to 3 s old, on the monotonic clock. Two stale readings outvoted the mixer's own clock.

**Fix.** A mixer ignores readings from before a step of its own wall clock.

**Cost.** For up to 3 s after a step of its own clock, a mixer has no peer to correct it, which is WRONG-101's remaining case.

**Tests.** `WallClockTest.PeerReadingsFromBeforeAClockStepDoNotDateARoom`, `tests/repro/history/stale_peer_clocks_date_room.py`.

**Rejected.** Trusting the mixer's clock whenever the coordinator's agrees: the two can share a machine. Keeping each peer's offset from the mixer's clock: the offsets are wrong once that clock alone is corrected.

**Outcome.** The final fix of WRONG-101 deleted the peers' readings, and this test with them.
