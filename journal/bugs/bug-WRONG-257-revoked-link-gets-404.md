# WRONG-257: a revoked link gets 404 for a missing revision

**Found by.** The developers, from reading. The test reproduces it.

**Symptom.** A revoked link with `revision=9` got 404 with the newest revision's number, instead of 403.

**Cause.** The revocation was checked against the snapshot of the requested revision, whose read had failed.

**Fix.** If that read fails, the link is checked against the newest revision first.

**Cost.** One more read for such a request.

**Tests.** `SharingTest.RevokesOneLinkOrAllOnEveryCoordinator`.
