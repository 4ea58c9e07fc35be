# WRONG-61: the previous libcuckoo reports a loss for a newer app's spool (no longer supported)

**Found by.** An independent tester of the fixes, client.

**Symptom.** After an app rollback, it saves every frame of a killed run, but returns `CUCKOO_DATA_LOSS` and leaves the take incomplete.

**Cause.** Since the fix of WRONG-9, the marker that it looks for is in `/dev/shm`. A new directory prefix would hide the frames from it, which is worse.

**Fix.** That library skips a file that it cannot read. So the disk now has a symbolic link under the marker's name, to an empty file in
`/dev/shm`. The network thread removes that file as soon as the disk has failed, or has not synced the previous checkpoint, and a reboot removes it too.
While the link resolves, a kill loses at most 0.8 s. The current library deletes the link unread.

**Cost.** One link and one empty file per log. The unreleased commits up to 0002a18 take even a dangling link for a marker, and so would declare
after a power loss.

**Tests.** `SpoolTest.TheLinkedMarkerIsVisibleOnlyWhileTheDiskIsUpToDate`,
`ThreadedSpoolDirectoryTest.ALinkedMarkerIsHiddenDespiteAHungDiskAndIsNotRecovered`, `tests/repro/client/previous_library_takes_new_spool.py`.

**Rejected.** A plain marker on the disk would let that library call a short stem complete after a hung disk or a power loss, which is
[WRONG-9](bug-WRONG-9-failed-disk-or-power-loss.md).

**Still open.** After a kill and an orderly reboot, or with syncs of over 0.4 s, that library still reports a loss. It ignores the exit record, which
alone tells such a reboot from a power loss. `SpoolTest.AnEarlierLibraryShouldFindTheEndOfAKilledRun` and
`AnEarlierLibraryShouldFindTheEndOfARunThatWasKilledDuringASlowSync` are the expected failures.

**Regression.** An independent tester found that recovery deleted the link on the caller's thread, and so blocked on a frozen disk. The disk's thread
now does it (`marker_removal_blocks_on_hung_disk.py`).

The remaining fault is in that library's binary. It accepts only a marker or a final checkpoint, and either one, if written before the kill, would also survive a power loss that lost frames.
An independent review found that this holds only for the reboot. For a slow disk, linking the files in `/dev/shm` too was not attempted.

**Outcome.** That library is no longer supported, and the link is no longer written. See [the version boundary](../version-boundary.md).
