# MISS-318: a page of events exceeds `limit` (open)

**Found by.** An independent tester of release 0.2.0.

**Symptom.** A page of events exceeds `limit` if one transaction has more events.

**State.** No fix was attempted; lost data and wrong answers came first.

**Test.** An expected failure in `tests/regression/test_known_issues.py`.
