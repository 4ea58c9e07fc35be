# WRONG-75: an erasure hid a take from an app on f00763d (partly fixed)

**Found by.** An independent tester, operator's tools.

**Symptom.** An app on libcuckoo of f00763d was offline for 66 s, during a take and the erasure of another user. It never declared the take, which stayed
incomplete (`tests/repro/history/erasure_hides_take_from_old_client.py`).

**Cause.** The fix of [SEC-2](bug-SEC-2-erased-user-in-room-record.md) left every event up to the last erased one out of a join grant. That library learns of
missed takes only from those events.

**Fix.** A grant omits them only if the member joined before the last erased event. After a later join, the client replaces its state and applies none of
them. They hold no id or name of the erased user.

**Cost.** None.

**Tests.** `ErasureTest.GrantOfANewSeatHasTheEventsBeforeAnErasedOne`.

**What remains.** A member that kept its seat would apply the erased leave, and the earlier library would then list that user for good. Its grant still omits the events, so by
the code, the take can stay incomplete. This was not shown on real processes: after 12 and 30 s offline, the app caught up over UDP. The expected failure is
`ErasureTest.KnownIssueGrantOfAKeptSeatLacksTheEventsBeforeAnErasedOne`.
