# LOSS-28: a wrong device clock turned a read error into a deletion

**Found by.** Independent tester, clients

**Symptom.** After a kill, the device's clock moved 9 days ahead and one upload could not read the spool's files. It deleted
them, and 384 frames of a take that was a minute old were lost.

**Cause.** The fix of WRONG-7 treated an unreadable file as damaged after 8 days by the device's clock alone.

**Fix.** The spool first sends an empty upload for the take, and gives the file up only on a 404 or 403.

**Cost.** One request per launch for such a log.

**Tests.** `SpoolTest.AnUnreadableFileIsGivenUpOnlyIfACoordinatorRefusesTheTakeToo`,
`tests/repro/client/wrong_clock_drops_unreadable_file.py`.
