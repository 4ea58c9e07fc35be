# HANG-289: a claim of congestion keeps a take unreadable (open)

**Found by.** An independent tester of release 0.2.0.

**Symptom.** A member who claims congestion keeps a stopped take unreadable for 15 minutes.

**State.** No fix was attempted; lost data and wrong answers came first.

**Test.** An expected failure in `src/mixer/commands/room_timeouts_test.cpp`.
