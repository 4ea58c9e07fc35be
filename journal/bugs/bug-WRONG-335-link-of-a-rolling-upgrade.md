# WRONG-335: a link from a coordinator of release 0.2.0 is dead after a newer one's `revokes_all`

**Found by.** An independent tester of the fix of SEC-269, which caused it.

**Symptom.** While coordinators of both releases run, a new one revokes all links of a take, and an old one then issues a link. Every new coordinator refuses that link.

**Cause.** The old coordinator copies the generation, but not its nonce.

**Why the link cannot be accepted.** It has the same bytes as one that 0.2.0 issued in a generation that a restore has lost, which `revokes_all` must revoke. Accepting it would bring SEC-269 back for those links, and a link that wrongly plays is worse than one that must be made again.

**Fix.** No generation gets a nonce [while an older coordinator is registered](bug-LOSS-337-mix-save-beside-former-coordinator.md): `revokes_all` gets 503 from a new one. Single links are revoked as before.

**Tests.** `SharingTest.WritesThatAnOlderCoordinatorWouldBreakWaitUntilItHasStopped`.
