# MISS-471: a lost handshake packet lengthens the gap of a room that is placed again (partly fixed)

**Found by.** CI: `SlowPromisedLimitTest.GapOfARoomWhoseMixersAreCutOff` had a gap of 365 ms after an unrelated change had shifted the simulation's timing.

**Cause.** A member's handshake with the new primary stalled for one Hello interval, 150 ms, as after a lost packet. The member has no audio meanwhile.

**Fix.** In a link's first 250 ms, a member who knows its round trip repeats a Hello to its primary after that round trip and one tick. Seeds 1, 9 and 11 of that test's workload went from 365, 360 and 280 ms to 265, 260 and 220 (simulated).

**Cost.** A few more Hellos to a new primary that is slow to answer.

**What remains.** Four of seeds 1 to 12 still exceed 300 ms, with 380 to 660. At dc825b97 four did too, with 330 to 455. They are not traced. The workload's own limit is 500 ms.
