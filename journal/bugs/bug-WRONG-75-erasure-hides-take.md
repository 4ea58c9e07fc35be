# WRONG-75: an erasure hid a take from an app on f00763d

**Found by.** An independent tester, operator's tools.

**Symptom.** An app on libcuckoo of f00763d was offline for 66 s, during a take and the erasure of another user. It never declared the take, which stayed
incomplete (`tests/repro/history/erasure_hides_take_from_old_client.py`).

**Cause.** The fix of [SEC-2](bug-SEC-2-erased-user-in-room-record.md) left every event up to the last erased one out of a join grant. That library learns of
missed takes only from those events.

**Fix.** A grant omits one event at most, and only if the member joined before the last erased event: the last stop, close or erased event. The client applies
the events before that gap, which include the play of every stopped take, and then replaces its state, which names the take that is recording and lacks the erased user.
The events hold no id or name of that user.

**Cost.** While an erased event is among the room's last 64, a member who rejoins over HTTP after missing a stop gets a new state instead of the events from that stop on.

**Tests.** `ErasureTest.GrantOfANewSeatHasTheEventsBeforeAnErasedOne`, `ErasureTest.GrantOfAKeptSeatHasTheEventsBeforeAnErasedOne` and
`RoomErasureTest.GrantOfAKeptSeatNamesEveryMissedTakeBeforeAGap`.

**Wrong guess.** The first fix covered only a member with a new seat. One that kept its seat would apply the erased leave, and the earlier library would
then list that user for good, so all earlier events seemed to have to go. One gap is enough to make it take the state.
