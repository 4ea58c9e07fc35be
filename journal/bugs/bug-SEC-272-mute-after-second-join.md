# SEC-272: a mute just after a second join saved 580 ms (fixed)

**Found by.** An independent tester's record of clients' requests.

**Cause.** A second join ends the first run's window at the successor's first tick, which is in the future. A mute, removal or leave then closed only the last window.

**Fix.** The end of a capture cuts every window, merged ones too.

**Test.** `FinalRefusalTest.MuteJustAfterASecondJoinEndsTheFirstRunsCaptureToo`.
