# MISS-69: after a rolling restart, a singer who was cut from the primary saved nothing for 45 s

**Found by.** An independent tester of the fixes, rooms.

**Symptom.** A room's primary was restarted twice, and one singer was then cut from the next. The take's first revision had 121 of that singer's 653 frames.

**Cause.** The first limit on false alarms ([SEC-10](bug-SEC-10-false-member-reports.md)) counted every change of primary, drains and crashes included.

**Fix.** A mixer counts only its own takeovers for one member's alarm.

**Cost.** False alarms get three quick moves instead of two.

**Tests.** `SingingRoom.FailoversDoNotDelayTheMoveForASingerWhoIsCutFromThePrimary`, `tests/repro/history/cut_after_two_moves.py`.

**Outcome.** Such a singer is now relayed, and no room moves for it (`RelayTest`).
