# WRONG-69: an overloaded coordinator refused the retry of an admitted room (partly fixed)

**Found by.** A developer, while fixing WRONG-62.

**Symptom.** A creation whose `Idempotency-Key` had created a room got `no_capacity` instead of that room (A4).

**Cause.** The two paths that shed load, a full admission queue and a backlog of commands, refused without reading the key.

**Fix.** Both read the key first. A queued request now leaves the queue after 500 ms, and not when its turn comes, so the read fits
in its second.

**Cost.** One etcd read for each shed request that has a key. With a slow etcd, such a refusal takes up to 850 ms.

**Tests.** `AdmissionTest.RetryThatIsShedFromTheQueueReturnsItsRoom`.

**What remains.** An independent tester of the fixes, API, showed that the retry still gets `no_capacity` while etcd does not answer for
a second. Only etcd knows whether another coordinator has used the key, and L14 requires a request with a new key to be refused within
that second, so no answer keeps both promises. A later retry returns the room.
`AdmissionTest.KnownIssueRetryIsRefusedWhileEtcdIsUnreachable` is an expected failure.
