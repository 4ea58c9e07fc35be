# MISS-75: a failover to a more distant standby has a gap of over 300 ms (open)

**Found by.** An independent tester, live audio.

**Symptom.** With round trips of 20 ms to the primary and 176 ms to the standbys, a crash of the primary left gaps of 320 to 510 ms, and 410 ms at f00763d. With 176 ms to all three, they were 110 to 220 ms.

**Cause.** From reading: the standby starts from the primary's deadline, which is 80 ms too short for its own path, and raises it by 10 ms a tick. Clients take their lead and playout delay from the primary too.

**Why it stays.** The detection, the new round trip and a frame already take about 280 ms, so mixers and clients would both have to adapt at once. No fix was tried.

**Tests.** `SingingRoom.ExpectedFailureMiss75FailoverToAMoreDistantStandby`, `tests/repro/history/failover_to_distant_standby.py`.
