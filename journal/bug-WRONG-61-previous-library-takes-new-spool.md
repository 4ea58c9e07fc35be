# WRONG-61: the previous libcuckoo reports a loss for a newer app's spool (open)

**Found by.** An independent tester of the fixes, client.

**Symptom.** After an app rollback, it saves every frame of a killed run, but returns `CUCKOO_DATA_LOSS` and leaves the take incomplete.

**Cause.** Since the fix of WRONG-9, the marker that it looks for is in `/dev/shm`. A new directory prefix would hide the frames from it, which is worse.

**Fix.** None tried.

**Tests.** `tests/repro/client/previous_library_takes_new_spool.py` fails.

`SpoolTest.AnEarlierLibraryShouldFindTheEndOfAKilledRun` is the expected failure. It applies that library's rule to the files.

**Rejected.** A second marker on the disk would make the script pass. That library reads only the disk, so it would then
call a short stem complete after a hung disk or a power loss, which is [WRONG-9](bug-WRONG-9-failed-disk-or-power-loss.md).

That library decides by a file's existence or by a checkpoint, and the kernel can create neither at a kill. It ignores the
exit record, which a later upload by the current library removes.
