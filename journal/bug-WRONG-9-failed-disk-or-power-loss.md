# WRONG-9: a failed spool disk or a power loss gave a short, complete stem

**Found by.** Known from reading; shown by an independent tester, known bugs

**Symptom.** With a read-only or hung disk, a kill lost 301 of 402 frames. A power loss lost up to 0.4 s. The upload
returned OK, and the stem was complete.

**Cause.** The marker that says "this log has every frame" was on the same disk. A disk that stops at time T leaves the
same bytes as a kill at T.

**Fix.** The marker belongs to the volatile copy (see LOSS-17), which also has the frames, so a disk fault loses
nothing. A log with neither that marker nor a final checkpoint is uploaded but never declared, and gives
`CUCKOO_DATA_LOSS`.

**Cost.** A stem stays incomplete if the device reboots between a kill in mid-song and the next launch, or if there is
no `/dev/shm`, although nothing may be missing. So does a take that began while such a run still had its seat.

**Tests.** `SpoolTest.AKillWithAFullOrHungDiskLosesNothing`,
`SpoolTest.APowerLossDuringATakeIsAnErrorAndDeclaresNothing`,
`tests/repro/known/failed_spool_disk_gives_complete_stem.py`.
`tests/repro/known/power_loss_gives_short_complete_stem.py` keeps `/dev/shm`, so it no longer stands for a power loss;
the unit test does.

**Rejected and remaining.** A frame counter in shared memory would only have reported the loss, and an ordinary kill
would now and then have lost the frame that was queued for the disk.

**No design on the disk alone.** Take an offline app that is killed at time T, and one whose disk hangs at T and that
sings on until it is killed. After a reboot, the disk and the servers hold the same bytes in both cases, but only the
first stem is complete. A marker on the disk, a boot id or a lease that is written ahead is the same in both. They differ
only if capture stops whenever the disk is behind, which would silence a singer for a disk fault. The false report
therefore stays: `SpoolTest.AKillWithoutVolatileFilesShouldLoseNothing` is an expected failure. This is reasoning; no
alternative was built.
