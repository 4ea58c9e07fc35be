# LOSS-25: a seal omits a chunk whose intact copy is on an absent former replica (open)

**Found by.** An independent reviewer of the take store's model.

**Symptom.** In the model only: one copy of a saved chunk is corrupt, the other copy's store is absent, and the revision lacks the chunk.

**Cause.** With four or more stores the group moves, and `Repairer::copy_blobs` does not wait for a store outside the group.

**Fix.** None tried. The seal could wait for that store until it is lost. A change to the model had hidden this case, and was undone.

**Cost.** None.

**Tests.** `GROUP_HAS_MOVED` in `models/take_store.pml`, as an expected failure.
