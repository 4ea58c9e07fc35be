# LOSS-338: a guest who muted could not unmute while no coordinator answered (fixed)

**Found by.** An independent tester of the fix of SEC-258, which caused it.

**Symptom.** The coordinator died in a song. After "Mute me", every "Unmute me" failed, so the guest was not recorded, although the room had never muted them.

**Cause.** The page ended the device's mute only after a command had cleared the room's, also if the room's had only been attempted.

**Fix.** Unless the room shows a mute, the device's ends at once, and the command follows in the background.

**What remains.** A mute that the room has applied can end only through a coordinator.

**Test.** `checkUnannouncedMuteEndsWithoutCoordinator` in `tests/browser/room_page_guest_test.js`.
