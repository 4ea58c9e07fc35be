# LOSS-337: a save of a mix is lost while coordinators of 0.2.0 and a later release both run (open)

**Found by.** An independent tester of the fix of LOSS-205, which caused it.

**Symptom.** Two saves with one `If-Match`, one through each release, both got 200 in 4 of 300 raced rounds. Coordinators of one release never did.

**Cause.** A coordinator of 0.2.0 ignores `proposal`. Between the new one's last ballot check and its write, it promises a higher ballot, reads the former mix, and succeeds.

**Why it stays.** No fix in the code was attempted. The upgrade stops all coordinators before it starts new ones, which costs the API some seconds. Reading the decision back would only shorten the window.
No test shows it, because that needs the former release's program.
