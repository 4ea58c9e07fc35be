# MISS-304: a take finishes while a returning singer's frames still arrive (open)

**Found by.** An independent tester of release 0.2.0.

**Symptom.** A take finishes while a relaunched singer, or one who was offline for over a minute, still uploads. A later revision has the frames.

**State.** No fix was attempted; lost data and wrong answers came first.

**Test.** An expected failure in `tests/upload/outage_test.cpp`.
