# LOSS-22: one machine's wrong clock ended a take's upload period

**Found by.** Independent tester, clients

**Symptom.** The primary mixer and the join's coordinator ran on a machine that was 10 days behind. A minute after the
take, uploads got 404, and 0 of 255 frames were saved.

**Cause.** Both dates from which the take's age was computed could come from one machine.

**Fix.** The period also lasts 7 days from the first seal, which two stores date.

**Cost.** One more store read for an upload that seems expired.

**Tests.** `UploadPermissionTest.WrongClocksThatDatedTheRoomDoNotEndTheUploadPeriod`,
`tests/repro/client/upload_expired_by_one_machine_clock.py`.
