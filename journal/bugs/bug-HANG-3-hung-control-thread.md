# HANG-3: a primary whose control thread hung kept its rooms

**Found by.** An independent tester, mixer.

**How it showed.** With only the main thread stopped for 20 s, a seek got 503 and about 1,160 frames were unsaved
(`tests/repro/mixer/hung_control_thread_keeps_room.py`).

**Cause.** Only the control thread set the health that the mix thread reports, and it never expired.

**Fix.** A mix thread that has run for 3 s without a task reports the loss of etcd and the stores as a primary, in
beacons too, and takes no handover as a standby. The control thread sets the health again when it resumes.

**Cost.** Commands wait for up to about 4 s after such a hang. The timeout is three times the interval of the one
periodic task, so that a busy control thread moves no room.

**Tests.** `MixThreadPairTest.HealthExpiresWhileTheControlThreadHangs`.
