# MISS-27: the 10 s limit for a mixer's first answer needed the API

**Found by.** Independent tester, clients

**Symptom.** A device that went offline just after its join had no `ENDED` after 25 s.

**Cause.** The limit was tested only after a successful rejoin.

**Fix.** The session's poll tests it. Time in which the app was suspended does not count.

**Cost.** None.

**Tests.** `OutageTest.SessionEndsIfTheDeviceGoesOfflineBeforeAMixerHasAnswered`,
`OutageTest.SuspensionBeforeAMixerHasAnsweredDoesNotEndTheSession`, `tests/repro/client/offline_right_after_join.py`.
