# HANG-281: behind nginx, one bad coordinator failed a third of all commands (fixed)

**Found by.** A tester who followed the deployment guide.

**Symptom.** With one of three coordinators frozen or cut off, a third of the commands failed for good. A rolling restart failed all of them for 8 s.

**Cause.** A client tried each URL once, so with one URL it tried once. nginx's default `max_fails=1` marked each restarted coordinator as down for 10 s, until none was left. The test pointed all three upstreams at one coordinator.

| Option | Outcome |
|---|---|
| `proxy_next_upstream http_503 timeout non_idempotent` | Rejected. It sends a command without an id twice, and turns a timeout followed by a 503 into "no effect" |
| The client repeats, and nginx balances by round robin | Rejected. Beside other traffic each attempt is a new draw, so one call in 27 meets the bad coordinator three times |
| `least_conn` | Rejected. It avoids a frozen coordinator, but an isolated one answers quickly and would attract every request |
| The client repeats, and names a group of coordinators in `Coordinator-Index` | Chosen. One URL then behaves as three: the client knows which attempts can still take effect, and stays with the group that answered |

The options were compared by reading nginx's documentation; only the last was run. The upstreams also have `max_fails=0`.

An existing test then showed an older fault of repeated attempts: a join's second attempt had the first one's `room_time_ns`, so a lost room could get a clock that was 400 ms late. The coordinator now adds `Elapsed-Ms` (`RoomRouterTest.JoinRecoversALostRoomWithTheAdvancedRoomClock`).

**Cost.** A client whose one URL is a coordinator's own also makes up to three attempts. An installed nginx file must be replaced. A backend or a library of release 0.2.0 still has to retry by itself.

**Tests.** `tests/regression/test_proxy_faults.py`, with three coordinators.
