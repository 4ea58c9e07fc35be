# WRONG-248: the console blamed the wrong links, and listed others' takes for the user `..`

**Found by.** Independent tester, pages

**Symptom.** A muted singer's downlink read 9.3% instead of 0.8%. The room list named the first red member instead of the worst. A search for `..` listed everyone's takes.

**Cause.** Concealed mixes were divided by the singer's uplink frames. Links were ordered by colour alone. A browser resolves dot segments, also percent-encoded ones.

**Fix.** A singer's link report has the `frame_count` that it covers; for an older take the console uses the take's length. Links of one colour are ordered by their worst figure relative to its limit. The console refuses a dot segment, and says why. It and the command line show a start time of 0 as unknown.

**Cost.** A few bytes for each singer of a take.

**Tests.** `tests/system/console_test.js`; `TakeLinksTest.SingersFiguresCoverTheTimeOfAMute`
