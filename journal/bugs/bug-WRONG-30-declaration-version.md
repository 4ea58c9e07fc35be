# WRONG-30: refused uploads overflowed the declaration's version

**Found by.** Independent tester, clients

**Symptom.** After 146 refused requests the version was 292. The limit is 255, so the declaration was dropped and the
take stayed incomplete.

**Cause.** Each request with a refusal added 2.

**Fix.** The version is raised once, at the first refusal after the take has closed. No declaration is sent before the
close, and none is uploaded before the last frame.

**Cost.** One checkpoint field.

**Tests.** `SpoolTest.ManyRefusedRequestsLeaveAValidDeclaration`, `tests/repro/client/declaration_version_overflow.py`.
