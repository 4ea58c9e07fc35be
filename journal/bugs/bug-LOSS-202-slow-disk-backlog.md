# LOSS-202: a browser's spool fell behind on a slow disk

**Found by.** Independent tester, clients

**Symptom.** With syncs of 0.8 s, `close()` lost all 10 s that were sung offline, and `storageError` stayed null.

**Cause.** The spool's Worker synced at every checkpoint, which comes every 0.4 s, so its queue grew without bound. `close()` ended it after 3 s. A stall reached `spoolError`, but not the status.

**Fix.** The session sends one batch at a time, and a batch syncs each file once. `close()` still resolves after 3 s, but the Workers end only once the spool is written. The status includes each take's stall. libcuckoo already merged its syncs.

Three related faults are fixed with it. A second tester showed the first two as well (WRONG-364, MISS-365).

- `uploadSpool()` succeeded while a closed client still held its files. Each run now marks itself active with a lock that its session's Worker holds, so a later run waits for an ended owner, and otherwise reports `unavailable`.
- Without the origin private file system, `spoolError` never fired. Such a spool now fails each write, as a full one does.
- The module's heap of 256 MiB could not hold a spool of 77 MiB, so every later client failed. It can now grow to 1 GiB, where the browser can reserve that.

**Cost.** A crash loses the frames of the pending batch and the next.

**Tests.** `tests/browser/disk_faults_test.js`; `SpoolTest.TheStorageStatusShowsAStalledDiskWithoutAVolatileCopy`.
