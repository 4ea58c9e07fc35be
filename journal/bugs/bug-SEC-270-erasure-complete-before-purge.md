# SEC-270: an erasure was complete while the stores' files had the voice (fixed for audio)

**Found by.** A review of the documented limits.

**Symptom.** `is_complete` was true before the chunks were rewritten and zeroed, for at least 30 s after a move, and while a store was down. A store that an earlier release had removed with a `damaged-*` directory was forgotten with etcd's data.

**Cause.** The answer described the takes' states, and not the files. The placement map did not copy the keys of damaged stores that already existed.

**Fix.** Every store of the map must [confirm its purge](../erasure-by-subject.md#the-answer), which the request starts at once. It does not while its index lacks the space for a purge. The map follows all keys of damaged stores.

**Not covered.** The answer does not wait for traces without audio: the id's hash in a store's index until its next purge, which is batched because it rewrites up to 200 MB, and its encrypted copies in etcd's log and in archived events, which last 48 hours or more.

**Cost.** One call to every store per erasure, one index key per user of a moved or deleted take for a few minutes, and one read of etcd a second. **An erasure is incomplete while a store is down.**

**Tests.** `ErasurePurge.*`, `ThreadedDisk.ZeroingIsAwaitedForDeletedAndRetiredBlobs`, `RemovedStoreErasure.AKeyThatAnEarlierReleaseWroteOutlastsALossOfEtcd` and `tests/regression/test_erasure.py`, which searches every file and object at the moment of the complete answer.
