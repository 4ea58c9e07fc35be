# MISS-315: a webhook's `Host` has the default port, and a date in `Retry-After` is ignored (open)

**Found by.** An independent tester of release 0.2.0.

**Symptom.** A webhook's `Host` header has the default port, and a date in `Retry-After` is ignored.

**State.** No fix was attempted; lost data and wrong answers came first.

**Test.** An expected failure in `tests/regression/test_known_issues.py`.
