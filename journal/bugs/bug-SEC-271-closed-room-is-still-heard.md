# SEC-271: a closed room's members were still heard (fixed)

**Found by.** A review of the fix of [SEC-137](bug-SEC-137-talk-in-a-closed-room.md), then shown with a client of its own.

**Cause.** Only the client stopped.

**Fix.** In a closed room, a mixer mixes at most one second of each member's talk in all.

**Wrong guess.** The first version counted 300 ms from the event's tick. After a slow commit that was before the announcement, and nine regression seeds failed `mix_complete`. A second from the announcement still failed one, in which a singer returned from an outage. Stopping at a member's acknowledgement dropped the frames that were already buffered. The checker is unchanged.

**Test.** `ClosedRoomTest.MemberWhoTalksOnAfterTheCloseIsNotHeard`.
