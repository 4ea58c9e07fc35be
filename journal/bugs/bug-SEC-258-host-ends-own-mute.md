# SEC-258: a host's unmute opened the microphone of a guest who had muted themself

**Found by.** Independent tester, pages

**Symptom.** After a reload, a host could make a self-muted guest heard and recorded. Without one, the host saw the guest as unmuted. "The host has muted you" stayed on screen after the unmute.

**Cause.** A singer's own mute was a flag in the client's memory plus the room's mute. A reload left only the room's, which hosts may clear. Error banners were never withdrawn.

**Fix.** The mute is stored with the visit and applied to the client before the join. The page sets the room's mute again whenever the two differ. A line under the buttons is derived from the status at every update, and says whether the singer is heard and recorded. A banner is withdrawn when its cause ends. Refusing the host's command on the server was rejected: the API promises that hosts and backends may send it.

**Cost.** The room shows such a guest as unmuted for one round trip, or up to 2 s after a repeated unmute. No frame is sent meanwhile.

**Tests.** `tests/browser/room_page_guest_test.js`
