# MISS-67: the read of an open take failed in a short stall of etcd

**Found by.** CI: `python.RealProcess.upgrade` failed once on a loaded machine, with 503 "etcd did not answer in time".

**Cause.** `get_take` waits 500 ms for the room's record and then asks the stores, so that finished takes stay readable without etcd. If the stores had no manifest, it
failed at once, although the read had 1.5 s left. A read usually follows a request through the Raft log, so one slow sync is enough. Pausing etcd for 0.8 s
gives the same error. What stalled etcd in that CI run is not known.

**Fix.** Without a manifest, it waits for the same read to end. If the take is not open by then, it asks the stores again. An upload that needs the record waits in the same way.

**Cost.** Without etcd, the read of an open or unknown take fails after 2 s instead of 0.5 s.

**Tests.** `TakeApiTest.OpenTakeIsShownAfterAStallOfEtcd`, `UploadPermissionTest.FramesAfterTheStopAreDecidedAfterAStallOfEtcd`,
`tests/repro/history/open_take_during_etcd_stall.py`.
