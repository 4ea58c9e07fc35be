# WRONG-333: a coordinator that missed a rotation answered as if etcd were empty (fixed)

**Found by.** An independent tester of the operator's tools.

**Symptom.** A coordinator started with only the former secret. It listed no rooms, and called the erasure of a seated user complete.

**Cause.** Listings and watches passed on a value that no secret decrypts, and their readers skipped it as malformed. Only a read of one key failed.

**Fix.** All three reads fail at such a value, in the one class that decrypts. The coordinator's copy of the rooms then never loads, and what needs it gets 503.
The event feed is the exception: it already tracked such keys, and tells a cursor with `conflict`, so that a lost secret does not stop it for good. An erasure now fails while it has one.

**Cost.** A secret that is retired while a value still needs it stops the erasures of every coordinator, and for a room the lists too, and `/readyz`, until it is accepted again or the key is deleted.
After a leak, `cuckoo cluster recover --force` ends that: a tester's script with that step added passes on real processes.

**Tests.** `EncryptingStoreTest.ListingAndWatchFailAtAValueOfAnotherSecret` and `StoredEventsTest.EventsThatNoSecretDecryptsAreAConflictAndAreNotDeleted`.
