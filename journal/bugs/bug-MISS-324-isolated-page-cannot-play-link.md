# MISS-324: a cross-origin isolated page cannot play a link (open)

**Found by.** An independent tester of release 0.2.0.

**Symptom.** A cross-origin isolated page cannot play a link from another origin without the `crossorigin` attribute.

**State.** No fix was attempted; lost data and wrong answers came first.

**Test.** An expected failure in `tests/regression/test_known_issues.py`.
