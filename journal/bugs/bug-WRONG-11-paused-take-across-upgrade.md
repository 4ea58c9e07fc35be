# WRONG-11: a take that was paused across the upgrade from 0.1.0 was wrongly complete

**Found by.** Independent tester, operator's tools

**Symptom.** `is_complete` was true with about 175 sung frames missing.

**Cause.** Once a participant has a declaration, declarations alone decide completeness, and the killed run of 0.1.0 had
none.

**Fix.** When a participant without declarations is already incomplete, its next join adds an entry that nobody can
declare.

**Cost.** None.

**Tests.** `InstanceTest.UnconfirmedRunOfTheFirstReleaseStaysUndeclared`,
`tests/repro/operator/upgrade_marks_short_stem_complete.py`.
