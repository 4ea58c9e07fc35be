# HANG-288: a webhook's receiver can block a room, or delay all others (open)

**Found by.** An independent tester of release 0.2.0.

**Symptom.** A webhook's 2xx with a malformed body is retried for good, and blocks its room. Many rooms that a receiver rejects delay all others.

**State.** No fix was attempted; lost data and wrong answers came first.

**Test.** An expected failure in `tests/regression/test_known_issues.py`.
