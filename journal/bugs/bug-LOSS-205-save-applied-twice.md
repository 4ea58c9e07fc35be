# LOSS-205: a confirmed edit is lost, because another save is applied twice

**Found by.** A tester, on real processes.

**Symptom.** The backend saves a mix, an editor on another coordinator builds on it and gets 200, and the backend's mix is then the saved one again.

**Cause.** A save wrote its mix where readers saw it, and only then learned whether its ballot had won. If not, it wrote the mix again, over whatever had been built on it.

**Fix.** A save writes a proposal that readers ignore, and the saved mix only once the proposal is decided; see [the design](../saved-mix-decisions.md). A save also checks its link's revocation against the mix that it replaces, so a revoked singer's waiting save cannot undo the backend's reset.

**Cost.** Three synced writes per save instead of two, each also to the bucket if there is an archive. A take's annotations grow by up to 256 bytes, and by one mix while a proposal is pending. During a rolling upgrade, a coordinator of the former release still saves in the former way.

**Tests.** `Annotations.AnUnconditionalSaveTakesEffectOnce`, `SharingTest.ASaveThatStallsAcrossItsRevocationDoesNotReplaceALaterMix` and `models/mix_save.pml`.
