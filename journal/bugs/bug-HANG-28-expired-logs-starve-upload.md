# HANG-28: expired logs starved the upload of a new take

**Found by.** Independent tester, clients

**Symptom.** With 40 logs that got 404, seven of eight new stems were incomplete after four uploads of 10 s.

**Cause.** Each request went to the last entry that was not backing off, and some 30 failing entries filled every slot.

**Fix.** Entries without a failure come first, newest capture first. Retries follow in the order in which they fell due.

**Cost.** None.

**Tests.** `SpoolTest.TakesThatKeepFailingStarveNoOther`, `tests/repro/client/expired_takes_starve_upload.py`.
