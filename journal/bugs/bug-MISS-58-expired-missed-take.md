# MISS-58: an expired missed take kept uploads unavailable for 8 more days

**Found by.** Independent tester, clients

**Symptom.** A killed app kept its seat through a later take, and was launched after 9 days. Every upload returned
`CUCKOO_UNAVAILABLE` for that take's empty declaration.

**Cause.** The declaration's log was dated at its creation, so the 404 did not count as final.

**Fix.** It has the date of the killed run's log.

**Cost.** None.

**Tests.** `SpoolTest.GivesUpAMissedTakeAfterTheUploadPeriodOfItsRun`,
`tests/repro/client/expired_missed_take_stays_in_spool.py`.
