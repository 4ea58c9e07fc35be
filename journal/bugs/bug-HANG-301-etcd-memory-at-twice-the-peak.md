# HANG-301: etcd's memory at twice the peak

**Found by.** A review of the recorded figures. One run of ten minutes had reported a file of 4.0 GB, and 16 GB of memory for "each member".

**Cause.** A member's resident memory is its Go heap, which fills up to `GOMEMLIMIT` by design, plus its mapped file. The file holds the history, which was compacted once a minute to the revision of a minute earlier.
So it had up to 120 s of writes, and those of the compaction's duration.

One etcd 3.4.23 member with the packaged settings, on tmpfs, got 200 transactions a second of 38 conditional puts of 2.4 kB to 40,000 keys. Those are the run's 18.5 MB/s. Measured, one run each, in MiB:

| Compaction | Minute | Heap and other private memory | File | Resident | etcd's cores |
|---|---|---|---|---|---|
| Every 60 s, to 60 s earlier | 1 | 4,066 | 1,786 | 5,864 | 0.70 |
| | 2 | 4,071 | 3,576 | 7,658 | 0.66 |
| | 4 and 7 | 4,085 | 3,718 | 7,823 | 0.68, 0.76 |
| Every 10 s, to 30 s earlier | 1 | 4,055 | 1,326 | 5,392 | 0.77 |
| | 4 | 4,067 | 1,340 | 5,427 | 0.66 |

The first rows reproduce the run's file, and both level off. **They do not reproduce 16 GB, and that figure was probably a miscalculation.** The benchmark prints the sum over all members, and starts one for each coordinator, so that run had six.
Six times 8.2 GB, divided by the usual three, is 16 GB. Its log was not kept, and it was not repeated.

With 40,000 rooms at the peak's rate and a wave of stops, the file fell from 1,086-1,119 MB to 640-649, and a member's mean from 5.3-5.4 GB to 4.9 (three runs each of the real benchmark).

**Wrong guess.** That the Raft log was the cause. Its 7,000 entries are 640 MB at this rate (calculated), and lie within the heap's limit.

**Fix.** The first indexer compacts every 10 s, and keeps 30 s. Only intervals with writes count, so the end of a stall of etcd compacts no watch's revision.

**Cost.** A watch that was interrupted for 30 s, instead of 60, lists its keys again. The simulated etcd has always compacted after 30 s.

**Test.** `EventFeedTest.EtcdKeepsBetween30And40SecondsOfHistory`.
