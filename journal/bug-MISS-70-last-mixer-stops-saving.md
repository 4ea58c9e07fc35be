# MISS-70: without etcd, a room's last mixer saves nothing (open)

**Found by.** An independent tester of the fixes, mixer.

**Symptom.** With etcd down and two of a room's mixers dead, saving stops (L10). A restart of both does not resume it; only etcd's return does. Clients kept the frames, and the takes were complete.

**Cause.** The fence of [LOSS-33](bug-LOSS-33-former-primary-saves.md). Without etcd, a mixer cannot tell dead standbys from a partition in which one of them has replaced it.
A restarted mixer no longer holds the room, so it cannot confirm that there was no later event.

**Why it stays.** Without the fence, a cut-off mixer acknowledges frames that the take then lacks, and saves muted singers, which is worse. No other fix was tried.

**Tests.** `SaveFenceTest.ExpectedFailureLastMixerSavesWithoutEtcd`, `tests/repro/history/last_mixer_stops_saving_without_etcd.py`.
