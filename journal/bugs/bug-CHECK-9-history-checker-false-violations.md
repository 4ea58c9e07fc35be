# CHECK-9: `check_history.py` reported correct behaviour (fixed)

**Found by.** An independent tester, takes.

| False violation | Cause | Fix |
|---|---|---|
| `S6 ranges, holes, missing` | It expected holes past the song's `frame_count` after a late stop | The expected holes end there, so one past the end is now a violation |
| `C7 C8 legal transition` | It rejected a mute of a singer whose seat had timed out, which the API allows | That mute is legal until the singer is removed |

**Tests.** The tester's two records went from 6 and 1 such violations to none. The script has no test in CI.

**Not changed.** `C8 take stops at frame_count` still reports a timeline that passes the song's end, by 1.2 s in one record, although no frame past
the end was stored. The stop really was late, and accepting that would be an exemption.
