# WRONG-10: a disk that filled before the take lost its frames silently

**Found by.** Independent tester, clients

**Symptom.** 300 of 351 frames were lost, and the upload returned OK with all counts 0.

**Cause.** The take's log was an empty file, which recovery took for a first append that a kill had torn.

**Fix.** The volatile copy (see LOSS-17) keeps the frames. After a reboot, a log with neither a checkpoint nor a marker
gives `CUCKOO_DATA_LOSS`.

**Cost.** None beyond LOSS-17.

**Tests.** `SpoolTest.AKillWithAFullOrHungDiskLosesNothing`, `SpoolTest.ARebootAfterATakeOnAFullDiskIsAnError`,
`tests/repro/client/disk_full_before_take.py`.
