# MISS-2: one singer who was cut from the primary silenced a duet

**Found by.** An independent tester, mixer.

**How it showed.** A partition of 15 s between the primary and one of two singers gave a gap of 14.8 s in both
directions (`tests/repro/mixer/one_member_cut_from_primary.py`).

**Cause.** A takeover needs a majority, and the backup had only the frames of the member who streamed to it.

**Fix.** The first standby then reports health 5, above any primary's, so that every member streams to it. Released
clients already follow that rule. After 4.5 s it takes the room by a handover, so that the member's frames are saved
too.

**Cost.** The other members' uplinks double meanwhile. A member with a false alarm can cause that, and a handover every
4.5 s.

**Tests.** `SingingRoom.OneSingerWhoIsCutFromThePrimaryIsStillHeardAndSaved`.

**Still open.** By calculation, the gap is about 130 ms and both members' round trips, so it exceeds 300 ms once those
add up to over 170 ms. Only relaying frames between mixers would avoid that. A member who reaches only the second
standby is not covered. `SingingRoom.ExpectedFailureMiss2GapOfACutOffSingerWithLongRoundTrips` has a gap of 620 ms at round
trips of 170 ms each (simulated), which is more than that calculation.
