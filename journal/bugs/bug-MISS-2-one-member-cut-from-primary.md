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

**Its limit.** With equal round trips of 20, 60, 100 and 170 ms, the gap is 180, 300, 420 and 620 ms (simulated;
`SingingRoom.ExpectedFailureMiss2GapOfACutOffSingerWithLongRoundTrips`). The alarm, its confirmation and the request for streams each take a
round trip. Acting on an unconfirmed alarm would save one, but double the others' uplinks at every stall of one member's downlink. Only
relaying frames between mixers would meet the limit at 180 ms.

**Outcome.** The relay of [SEC-10](bug-SEC-10-false-member-reports.md) replaced that fix and its tests. The gap is 260 ms at a round trip of 178 ms (simulated;
`RelayTest.GapIsWithinTheLimitUpToARoundTripOf180Milliseconds`), also through the second standby. A cut of the downlink alone waits one more round trip, for the alarm's confirmation.

That gap is 460 ms at a round trip of 178 ms (simulated). `RelayTest.GapOfADistantMemberWhoOnlyFailsToHearThePrimary` is the expected failure.
