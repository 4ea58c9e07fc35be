# SEC-261: the packaged nginx file logged link tokens (fixed)

**Found by.** Two independent testers.

**Symptom.** While a coordinator was down, nginx's error log had the request line of each link, with its token. The redirect from `/karaoke` used the default access log.

**Cause.** The file replaced only the access log, and only in one location.

**Fix.** Both logs are set for the whole server. nginx appends the request line to an error of any level, also `crit` as when a temporary file cannot be opened, so the server's error log is discarded. The access log has each upstream's address and status instead.

**Test.** `test_no_log_has_a_link_token_while_a_coordinator_is_down`.
