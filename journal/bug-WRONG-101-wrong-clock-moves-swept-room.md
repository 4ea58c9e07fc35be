# WRONG-101: one mixer's wrong wall clock moved a recovered room's clock (partly fixed)

**Found by.** An independent tester, takes.

**Symptom.** A mixer's clock was 20 s ahead when it admitted a room. All mixers restarted while the singers were offline, and a sweep placed the room. The song then stood still for 20 s. With a clock 600 s behind, it skipped that much.
In a room whose clock had gone back, a relaunched app closed its first run's capture window too early, and 582 spooled frames were refused.

**Cause.** Without a member, the median of [WRONG-18](bug-WRONG-18-rejoin-rewinds-clock.md) has only two values, and the mixers' decided. Preferring the coordinators' would only move the fault.

**Fix.** Mixers report their wall time in the status that peers poll. To admit or recover a room, a mixer takes the median of its own and its peers' clocks, and the coordinator's breaks a tie.
A peer within 100 ms plus the poll's round trip counts as equal, so a slow poll cannot move a right clock.

**Cost.** One more field in the status.

**Tests.** `WallClockTest.OneMixersWrongClockDoesNotMoveARecoveredRoom`, `tests/repro/history/wrong_mixer_clock_moves_recovered_room.py`, `tests/repro/history/rewound_room_refuses_spooled_frames.py`.

**Remaining.** A mixer that no upgraded peer answers, or none has since its clock stepped ([WRONG-108](bug-WRONG-108-stale-peer-clocks-date-room.md)), has only its own clock and the coordinator's, and nothing shows which is wrong (`WallClockTest.ExpectedFailureWrong101MixerWithoutPeers`). Asking the stores for a third was not tried.

From reading, and without a test: two peers with wrong clocks outvote a mixer whose clock is right.
