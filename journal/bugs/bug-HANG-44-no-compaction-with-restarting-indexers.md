# HANG-44: indexers that kept restarting never compacted etcd

**Found by.** Reading the fix of LOSS-27; confirmed in the simulator.

**Symptom.** While no indexer lived for 120 s, etcd kept an hour of history, which at a high load can fill its quota.

**Cause.** The revision to compact to was only in the indexer's memory, and was first read a minute after its start.

**Fix.** A starting indexer writes a checkpoint key, and compacts to the previous one's revision. A key under a lease of 60 s allows that once a minute.

**Rejected.** A time in the key, because one fast clock would compact the history that watches need. Using only the checkpoint, because a full etcd refuses its write.

**Cost.** A read, a lease and a commit at each start of an indexer.

**Test.** `EventFeedTest.IndexersThatKeepRestartingCompactAllButTheLastMinute`.
