# MISS-19: a singer who was removed while online recorded on

**Found by.** Independent tester, request history

**Symptom.** The session ended with about 55 abandoned frames.

**Cause.** The mixers retired the session before sending it the removal, and the client ignored an event that ended its
own seat. It learned from a refused rejoin, a second later.

**Fix.** Each of the room's mixers sends a session its missing events before retiring it. The client stops capturing at
its own removal, leave or replacement, but not at a seat timeout.

**Cost.** One datagram per mixer and departure.

**Tests.** `OutageTest.SingerWhoIsRemovedWhileOnlineGivesUpNoFrame`,
`tests/repro/history/removed_singer_keeps_recording.py`.

**Rejected and remaining.** If all three datagrams are lost, the singer is treated as offline.
