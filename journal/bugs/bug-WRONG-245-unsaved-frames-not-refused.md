# WRONG-245: an upload got 200 for frames that were not saved (fixed)

**Found by.** An independent tester's record of clients' requests.

**Symptom.** A run that was replaced before a take began uploaded frames at positions that its successor had saved. None was refused.

**Cause.** A stored frame counted as the caller's if the participant had one declaration, whoever's that was.

**Fix.** It counts so only if every declaration is the caller's, or the caller's own window covers it.

**Test.** `FinalRefusalTest.FramesOfARunWithoutASeatAreRefusedWhereItsSuccessorHasSaved`.
