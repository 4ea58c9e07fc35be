# HANG-26: a slow disk blocked the destruction of a client

**Found by.** Independent tester, clients

**Symptom.** With 1 s per `fsync`, `cuckoo_destroy_client` took 59.7 s after a song of 30 s.

**Cause.** One sync was queued every 0.4 s, and the destructor waited for all of them.

**Fix.** `DiskQueue` lets one sync serve every write that preceded it. Its destructor waits up to 3 s, and then leaves
the rest, and the directory's lock, to a background thread. The volatile copy has whatever is still queued.

**Cost.** On a hung disk, destruction takes 3 s more than its limit. So did `cuckoo_upload_spool`, until MISS-64.

**Tests.** `ThreadedDiskQueueTest`, `tests/repro/client/slow_sync_blocks_destroy.py`.
