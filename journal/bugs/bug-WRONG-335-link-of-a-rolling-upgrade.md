# WRONG-335: a link from a coordinator of release 0.2.0 is dead after a newer one's `revokes_all` (open)

**Found by.** An independent tester of the fix of SEC-269, which caused it.

**Symptom.** While coordinators of both releases run, a new one revokes all links of a take, and an old one then issues a link. Every new coordinator refuses that link.

**Cause.** The old coordinator copies the generation, but not its nonce.

**Why it stays.** Such a link has the same bytes as one that 0.2.0 issued in a generation that a restore has lost, which `revokes_all` must revoke. Accepting it would bring SEC-269 back for those links, and a link that wrongly plays is worse than one that must be made again.
The upgrade therefore stops all coordinators before it starts new ones.
