# MISS-326: `room_created` has `sequence` 0 (open)

**Found by.** An independent tester of release 0.2.0.

**Symptom.** `room_created` has `sequence` 0.

**State.** No fix was attempted; lost data and wrong answers came first.

**Test.** An expected failure in `tests/regression/test_known_issues.py`.
