# SEC-271: a closed room's members were still heard (fixed)

**Found by.** A review of the fix of [SEC-137](bug-SEC-137-talk-in-a-closed-room.md), then shown with a client of its own.

**Cause.** Only the client stopped.

**Fix.** A mixer mixes no voice from one second after it has announced the close.

**Wrong guess.** The first version counted 300 ms from the event's tick. After a slow commit that was before the announcement, and nine regression seeds failed `mix_complete`.

**Test.** `ClosedRoomTest.MemberWhoTalksOnAfterTheCloseIsNotHeard`.
