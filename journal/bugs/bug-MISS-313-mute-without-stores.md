# MISS-313: a mute without two stores gets 504 (open)

**Found by.** An independent tester of release 0.2.0.

**Symptom.** A mute, removal or leave gets 504 instead of 503 while two of the room's stores are silent.

**State.** No fix was attempted; lost data and wrong answers came first.

**Test.** An expected failure in `tests/regression/test_known_issues.py`.
