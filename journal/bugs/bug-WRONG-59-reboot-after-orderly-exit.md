# WRONG-59: a reboot after an orderly exit gave a false loss

**Found by.** Independent tester, verification of the client fixes

**Symptom.** An offline app was destroyed between songs, and the device rebooted. The upload returned
`CUCKOO_DATA_LOSS`, and the next take stayed incomplete.

**Cause.** Only the end of the session closed the log of unknown takes. A leave is retried for 10 s, but the destructor
waits 3 s. Since WRONG-9, a log that is not closed has an unknown end after a reboot.

**Fix.** The destructor and `cuckoo sing` call `Spool::close_logs`.

**Cost.** None.

**Tests.** `SpoolTest.DeclaresUnknownTakesAfterAnOrderlyExitAndAReboot`,
`tests/repro/client/reboot_after_orderly_exit.py`.
