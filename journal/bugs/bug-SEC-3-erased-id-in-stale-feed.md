# SEC-3: a coordinator that was cut from etcd served an erased id

**Found by.** Two independent testers, API and privacy.

**How it showed.** Ten seconds after an erasure had completed elsewhere, its feed still had the id
(`tests/repro/api/erased_user_in_stale_feed.py`, `tests/repro/privacy/erased_id_in_cut_off_feed.py`).

**Cause.** Only an empty page checked the connection to etcd. Old events seemed safe to serve, but an erasure changes
them.

**Fix.** Before every page with events, the coordinator reads the key that each erasure writes, and waits for its watch
to reach that revision.

**Cost.** One etcd read per page. Without etcd, no events are served.

**Tests.** `ErasureTest.IndexerThatIsCutFromEtcdDoesNotServeTheId`.
