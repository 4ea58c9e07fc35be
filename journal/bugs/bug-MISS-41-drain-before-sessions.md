# MISS-41: a drain silenced a singer on a tunnel

**Found by.** An independent tester, history.

**How it showed.** At a round trip of 170 ms a drain gave gaps of 480 to 540 ms, and a crash 220 ms
(`tests/repro/history/tunnel_singer_silent_in_drain.py`).

**Cause.** The handover began a fixed 750 ms after the target was chosen. A client whose UDP is blocked needs longer to
open a session.

**Fix.** The primary asks the target which members are connected, and waits up to 5 s for all of its own.

**Cost.** One new request between mixers, four times a second per moving room. A target of an earlier release does not
answer it, and gets the fixed delay.

**Tests.** `SingingRoom.DrainWaitsForAMemberWhoIsSlowToReachTheTarget`.
