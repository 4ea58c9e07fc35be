# WRONG-104: one singer's frames of an open take got 404 (fixed)

**Found by.** An independent tester, takes.

**Symptom.** `GET /v1/takes/ID/stems/MEMBER/frames` answered 404 while the take was recording. The other read routes answered 409.

**Cause.** That route asked only the stores, for a finished take.

**Fix.** After their 404 it reads the take as the other routes do, and reads the frames again if the take is finished.

**Cost.** A read of etcd and a few of the stores for a request that gets 404. Without etcd, an unknown take gets 503, as on the other routes.

**Tests.** `TakeApiTest.OneSingersFramesTellAnOpenTakeFromAnUnknownOne`, `tests/repro/api/open_take_frames_not_found.py`.
