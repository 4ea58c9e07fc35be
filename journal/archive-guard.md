# One guard before the object store

**Problem.** Testers lost takes and songs, and completed erasures, with a bucket that was empty, another cluster's, versioned or a copy (LOSS-209 to LOSS-213, LOSS-350, WRONG-243, SEC-262 to SEC-264).
The archive checked the identity once a minute, and songs, renditions and events never did.

**Rule.** `ArchiveGuard` is the only way to the bucket. An answer counts only if the cluster's claim is read after it. An object that was found needs no such read, because another bucket has none of the cluster's objects.

| Question | Options | Choice |
|---|---|---|
| When is the identity read? | Once a minute; after every request; after the answers that another bucket could give | The last, with one read shared by all concurrent callers. The archiver reads it once per step instead, because a read after each of its 15 writes would hold its request permits for twice as long (estimated) |
| Where is the record? | An etcd key, which a loss of etcd removes; the placement map, which does not exist before three stores run | The map, and a key until the first map exists |
| When does a cluster without an archive register? | At the start; at the first write | At the first write, or if the store has objects. Otherwise an unused `objects_dir` could not be replaced by S3 without an operator's step |
| How is a copy told from its original? | By its URL, which can differ between machines; by a new identity, which a crash leaves half written; by a claim per start | By the claim. A periodic claim would also refuse a copy that was made while the cluster ran, but would rewrite the placement map each time |
| How do takes reach a new bucket? | Progress that names its bucket; a comparison at every start; one per registration and location | The last at full speed, and the second, also daily, at 20 takes a second (LOSS-354, LOSS-355). The stores' queues follow from a take's state alone, so named progress needs such a pass too, and it would miss a copy with the same identity. A full-speed pass at every start would read 54 million states per rolling restart at the peak (extrapolated) |
| How is a lost document noticed? | Treat every unfinished take as damaged; write an empty object after each document | The object. A stopped cluster always has interrupted copies |

**What failed.** With the identity read in sequence before each copy, and a comparison that started a second after the first copies and so repeated them, two simulated coordinators moved 383 to 392 takes a second, against the test's 400.
The read now overlaps the first list, and the comparison starts with the queues.

**What remains.** A bucket that is replaced and comes back between a request and the read of the claim passes that read. So a tombstone or a revision counts only if a later list has it.
A copy that is made while coordinators run, and used before any of them restarts, lacks their later writes. The comparison restores those that the stores still know. At the same location it is rate-limited, so a large cluster needs days unless an operator puts `new` in etcd, and no alert fires meanwhile. No take moves before its copy has been read back.
