# MISS-306: closing a tab in Firefox usually leaves the take incomplete (open)

**Found by.** Independent tester, clients

**Symptom.** In 5 of 7 closed tabs, the next visit uploaded the frames and reported `unknown_outcome`. A reload completed 5 of 5.

**Cause.** When Firefox closes a site's last tab, it ends the `pagehide` handler after 1 ms, before the Workers have written the final checkpoint. The spool then looks like that of a crash.

**Not fixed.** `beforeunload` runs earlier, but the page can survive it. The client would have to hold its capture, write an exit record, and remove that record before it resumes. That was not built.

**Tests.** None, because the result depends on a race inside Firefox.
