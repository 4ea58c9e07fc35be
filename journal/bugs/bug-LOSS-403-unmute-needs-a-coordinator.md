# LOSS-403: a guest who muted while no coordinator answered could not unmute

**Found by.** An independent tester of the fix of SEC-258, which caused it. No release had it.

**Symptom.** The guest was neither heard nor recorded until a coordinator returned, although the room had never muted them.

**Cause.** The page ended the device's mute only after a successful command, whenever it had tried to announce the mute.

**Fix.** If the room does not show the guest as muted, the device's mute ends at once, and a possible announcement is undone in the background.

**Cost.** None. A mute that the room has recorded still needs a coordinator to end it.

**Tests.** `checkOwnMuteEndsWithoutCoordinator` in `tests/browser/room_page_guest_test.js`
