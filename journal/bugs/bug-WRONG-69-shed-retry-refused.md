# WRONG-69: an overloaded coordinator refused the retry of an admitted room (fixed)

**Found by.** A developer, while fixing WRONG-62.

**Symptom.** A creation whose `Idempotency-Key` had created a room got `no_capacity` instead of that room (A4).

**Cause.** The two paths that shed load, a full admission queue and a backlog of commands, refused without reading the key.

**Fix.** Both read the key first. A queued request now leaves the queue after 500 ms, and not when its turn comes, so the read fits
in its second.

**Cost.** One etcd read for each shed request that has a key. With a slow etcd, such a refusal takes up to 850 ms.

**Tests.** `AdmissionTest.RetryThatIsShedFromTheQueueReturnsItsRoom`.

## While etcd is silent

**Found by.** An independent tester of the fixes, API: the retry still got `no_capacity` while etcd did not answer for a second.

**Cause.** Only etcd knew whether the key was used.

**Fix.** A coordinator that returns a room sends its key to the indexers. Beside each read of a key, it asks them, and answers `unknown_outcome` instead of a refusal
if one has the key and etcd has not shown it as unused. It cannot return the room, which may have closed.

**Rejected.** `unknown_outcome` for every key that etcd does not answer: L14 requires a new key to be refused within a second.

**Cost.** Up to three messages for each room with a key, and for each slow or refused request with one. Each indexer keeps the keys for 10 minutes.

**Tests.** `AdmissionTest.WithoutEtcdOnlyANewKeyIsRefused`, `tests/repro/history/creation_retry_without_etcd.py`.

**After a restart of the indexers,** none had the earlier keys. A new indexer that finds rooms now lists the keys from etcd once, and keeps each for 10 minutes from then. So while etcd is silent,
a key that has just expired can get `unknown_outcome` instead of a refusal. See `AdmissionTest.WithoutEtcdAKeyFromBeforeARollingRestartIsNotRefused`.

**What remains.** A coordinator that reaches neither etcd nor an indexer with the key still refuses: it sees the same as for a new key, so no answer keeps both promises.
`AdmissionTest.KnownIssueRetryIsRefusedByAnIsolatedCoordinator` is an expected failure.

## Outcome

The promise to refuse within a second without etcd was given up. A request with a key is refused only after a read has shown the key as unused, and otherwise gets `unknown_outcome`
in the same second. The keys in the indexers' memories and their two RPCs are deleted. The cost: while etcd is silent, a new key gets `unknown_outcome` too, because it looks like a retry.
Test: `AdmissionTest.RetryAtAnIsolatedCoordinatorHasAnUnknownOutcome`.
