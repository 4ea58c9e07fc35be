# SEC-269: a link survives `revokes_all` after a restore of the disks

**Found by.** A review of the design, and then a script on real processes.

**Symptom.** Without an archive: copy the disks, revoke all links, create a link, restore the copies, and revoke all again. The link still works.

**Cause.** A link's generation was only a counter. The restore repeated its values, and a higher one was accepted too.

**Fix.** Each `revokes_all` adds a random nonce to the generation that it starts, and a link carries one. If a generation has nonces, a link with none of them is revoked. Generations and links of earlier releases have no nonce, and work as before until the next `revokes_all`.

**Wrong guess.** One nonce per generation, merged by its maximum, is smaller. But a request that got 504 can surface after its retry, and would then revoke the links that were created in between. So the nonces are a set.

**Cost.** 9 bytes in the claims of a link that follows a `revokes_all`. After a restore to an earlier generation that has a nonce, the links of the lost generations stop working.

**Tests.** `Annotations.ARevocationOfAllLinksCoversTheGenerationsThatARestoreHasLost`.
