# ThreadSanitizer and RocksDB

**Problem.** The `tsan` stage failed in CI on a commit that had passed it locally. Repeated under load, `ThreadedDisk.HashOfAnErasedOrDeletedUserLeavesEveryFile` failed in 2 of 12 runs (measured).
The report was a `memcmp` in a memtable, against the flush thread's `delete[]` of that memtable. A reference count orders the two, but Debian's library is not instrumented, so ThreadSanitizer sees
its calls of libc and not its atomics. Five reports of that kind had been suppressed one by one.

| Option | Result |
|---|---|
| A sixth suppression | Not tried: every function that frees or reads a memtable needs its own |
| `called_from_lib`, or `race:librocksdb.so` | The first hides RocksDB's mutexes, which order its callbacks. The second hides races in those callbacks |
| Compile RocksDB's source with ThreadSanitizer | **Chosen.** 480 CPU seconds once per machine, in 14 unity files. 8 of 8 runs under load passed with no suppression (measured) |
