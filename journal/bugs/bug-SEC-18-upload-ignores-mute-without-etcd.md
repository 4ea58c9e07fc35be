# SEC-18: an upload ignored a mute while etcd was unreachable

**Found by.** Independent tester, privacy

**Symptom.** A singer who was offline over the stop and the seal was muted, and etcd then failed. The upload saved 393 frames from over 1 s after the mute.

**Cause.** A change after the seal reaches the stores only by another seal, which needs etcd. A coordinator that could not read the room's record used
the stores' older windows. After an unmute, it would have refused allowed frames for good.

**Fix.** Without the record, a request gets 503 if it has a frame from after both the stop and the last stored change. The client keeps those frames.

**Cost.** They, and the others in their request, are saved only once etcd answers within 500 ms.

**Tests.** `UploadPermissionTest.WithoutEtcdOnlyFramesUpToTheStopAreDecided`, `tests/repro/history/mute_ignored_while_etcd_fails.py`.
