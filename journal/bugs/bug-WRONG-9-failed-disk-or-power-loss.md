# WRONG-9: a failed spool disk or a power loss gave a short, complete stem

**Found by.** Known from reading; shown by an independent tester, known bugs

**Symptom.** With a read-only or hung disk, a kill lost 301 of 402 frames. A power loss lost up to 0.4 s. The upload
returned OK, and the stem was complete.

**Cause.** The marker that says "this log has every frame" was on the same disk. A disk that stops at time T leaves the
same bytes as a kill at T.

**Fix.** The marker belongs to the volatile copy (see LOSS-17), which also has the frames, so a disk fault loses
nothing. A log with neither that marker nor a final checkpoint is uploaded but never declared, and gives
`CUCKOO_DATA_LOSS`.

**Cost.** A stem stays incomplete if neither the marker nor the exit record survives,
although nothing may be missing. So does a take that began while such a run still had its seat.

**Tests.** `SpoolTest.AKillWithAFullOrHungDiskLosesNothing`,
`SpoolTest.APowerLossDuringATakeIsAnErrorAndDeclaresNothing`,
`tests/repro/known/failed_spool_disk_gives_complete_stem.py`.
`tests/repro/known/power_loss_gives_short_complete_stem.py` keeps `/dev/shm`, so it no longer stands for a power loss;
the unit test does.

**Rejected and remaining.** A frame counter in shared memory would only have reported the loss, and an ordinary kill
would now and then have lost the frame that was queued for the disk.

**Exit record.** An earlier argument said that no design on the disk alone can tell a kill at T from a disk that hangs at
T. It overlooked that the kernel can write after the process has died. When a thread ends, Linux sets `FUTEX_OWNER_DIED`
in the robust futex that the thread's list names, also in a shared file mapping. Each open log now has a file of 256 such
futexes and an idle thread that owns them. The network thread names the slot of the log's position by a store to ordinary
memory, so a hung disk cannot block it or leave a stale position. Recovery declares the log if the marked slot matches the
recovered position. No slot is named while the disk is 256 positions behind, so a match cannot be a wraparound.

It costs an idle thread and 1 KiB per open log, usually two, and a map lookup and an atomic store per frame (not
measured). The mapping counts as a file that is open for writing, so `remount,ro` is refused while a singer is in a room.
Tests: `ExitRecordTest`, `SpoolTest.AKillAndAnOrderlyRebootLoseNothing`,
`SpoolTest.AnExitRecordDeclaresNothingIfTheDiskLacksFrames`, `tests/repro/known/kill_and_reboot_reports_loss.py`,
`tests/repro/client/full_shared_memory_gives_false_loss.py`.

**False loss on a read-only disk.** An independent tester of clients found that a finished log's volatile copy, which had
the only final checkpoint, was removed although the disk's files could not be. Every later upload reported a loss. The
volatile copy is now removed only once the disk has no file of that log. Tests:
`ThreadedSpoolDirectoryTest.KeepsTheVolatileCopyUntilTheDiskCopyIsRemoved`,
`tests/repro/client/read_only_disk_gives_false_loss.py`.

**Still open.** After a power loss nothing runs, and a marked slot needs up to 30 s to be written back. The disk then holds
the same bytes whether or not unsynced frames followed, so the loss is reported either way. Android forbids
`set_robust_list`, and other systems lack it. `SpoolTest.AKillWithoutVolatileFilesShouldLoseNothing` is the expected
failure.

No recovery can pass both that test and `SpoolTest.APowerLossDuringATakeIsAnErrorAndDeclaresNothing`. Their runs are equal up to the last sync, so in any format
they leave the same files, and the device is offline. The second then captures 15 more frames, and its stem must not be complete.

**Outcome.** An unknown end is now reported as such, with `CUCKOO_UNKNOWN_OUTCOME`. See [the rule](../spool-unknown-outcome.md). Test: `SpoolTest.APowerLossAfterTheLastFrameReportsAnUnknownEndAndNoLoss`.
