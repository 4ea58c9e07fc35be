# LOSS-30: a 401 and a wrong device clock dropped a declaration

**Found by.** A lead from reading; confirmed by a developer, clients

**Symptom.** A killed app was launched with its clock 9 days ahead, and a gateway answered 401. The upload returned `CUCKOO_OK`
and deleted the log, so a take that was a minute old stayed incomplete for good.

**Cause.** The fix of LOSS-24 still gave up a log without frames on a 401, so that a retired secret would not keep uploads unavailable.

**Fix.** Only 403, or 404 after 8 days, deletes a log. Once a launch has had two 401s, a recovered log whose token was rejected, and that has no frames and
has expired by the device's clock, no longer counts as pending. It stays on the disk, and each launch tries the newest such logs again.
The first version needed three 401s per log and launch; an independent tester showed that three kills then kept every upload of 2 s unavailable
(`retired_token_keeps_upload_unavailable.py`).

**Cost.** A new field in the checkpoint. After a secret is retired, such logs stay for good, and together cost two requests per launch.

**Tests.** `SpoolTest.AnExpiredDeclarationWhoseTokenIsRejectedWaitsForTheNextLaunch`, which replaces a test that expected the deletion, and
`tests/repro/client/rejected_token_drops_declaration.py`.

**Wrong guesses.** Frames are not dropped this way; `SpoolTest.GivesUpOnlyOnAnAnswerAfterTheUploadPeriod` shows that. Nor does a 401 whose body
is not the API's error drop anything, which made the first script pass.

**The server's clock.** With a wrong device clock, the rejected upload still returned `CUCKOO_OK`. The log must now have expired by the `Date` header of the last 401 too.
Tests: `SpoolTest.ARejectedDeclarationStaysPendingUnlessItHasExpiredByBothClocks`,
`CoordinatorPoolTest.KeepsTheDateOfTheLastResponse`, and the first result in `rejected_token_drops_declaration.py`.

**Without `Date` (fixed).** Behind a gateway that strips the header, such a log kept uploads unavailable. The 401 of an upload now has `server_unix_ms` in its body, which the client
must receive intact anyway. `Date` still serves for earlier coordinators. Falling back on the device's clock was rejected, because it returns the false `CUCKOO_OK`.
Tests: `UploadPermissionTest.TheRejectionOfATokenHasTheServerTimeInItsBody`, `CoordinatorPoolTest.ReadsTheServerTimeFromARejectionWithoutADateHeader`,
`tests/repro/client/retired_token_behind_gateway_without_date.py`.
