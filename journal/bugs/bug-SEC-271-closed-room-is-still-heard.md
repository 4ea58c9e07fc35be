# SEC-271: a closed room's members were still heard (fixed)

**Found by.** A review of the fix of [SEC-137](bug-SEC-137-talk-in-a-closed-room.md), then shown with a client of its own.

**Cause.** Only the client stopped.

**Fix.** A mixer mixes no voice from the announced stop of a closed room on, or from 300 ms after the close if nothing was playing.

**Test.** `ClosedRoomTest.MemberWhoTalksOnAfterTheCloseIsNotHeard`.
