# MISS-44: retries during a slow commit got a new command refused

**Found by.** Simulated slow commits

**Symptom.** A new command got 429, although the room had applied almost none.

**Cause.** Each attempt of one command took an entry of the room's queue of 64.

**Fix.** A full queue drops an attempt that a later one repeats, and answers it with `unknown_outcome`.

**Cost.** None.

**Tests.** `SingingRoom.RetriesDuringASlowCommitDoNotFillTheQueue`.
