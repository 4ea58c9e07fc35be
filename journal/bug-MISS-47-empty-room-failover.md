# MISS-47: commands fail for 6 s when an empty room loses its primary (open)

**Found by.** An independent tester, recorded histories.

**Symptom.** A command applied after 5.8 s; the limit is 2 s.

**Cause.** From reading: `check_silent_primary` ignores a waiting command.

**Fix.** None tried.

**Tests.** `tests/repro/history/commands_fail_in_empty_room_failover.py` fails.
