# WRONG-232: a save gets 412 although it was saved

**Found by.** A tester, on real processes.

**Symptom.** Two editors on two coordinators each add 1 per save. 87 saves got 200, and 109 were applied.

**Cause.** That of [LOSS-205](bug-LOSS-205-save-applied-twice.md). The next attempt found a mix that was built on its own, and reported a conflict. The model and the fault tests checked only that confirmed saves stay.

**Fix.** The same. Each saved mix lists the ids of its 32 predecessors, so a save learns whether its proposal won. If it cannot, it gets 504.

**Cost.** See LOSS-205.

**Tests.** `AnnotationHistory`, which the random fault tests of the stores and the archive use, now also fails if a read shows a refused save, or a mix that does not extend an earlier read's.
