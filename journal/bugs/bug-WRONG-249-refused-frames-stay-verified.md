# WRONG-249: one run's verified ranges covered another run's frames

**Found by.** Independent tester, clients

**Symptom.** 486 of a phone's 595 unverified frames counted as verified, after a replaced laptop had returned.

**Cause.** A refusal removes a frame from a declaration's `ranges`, but not from its `verified_ranges`, which the API subtracted from the whole stem.

**Fix.** The API intersects the two. That also corrects stored takes and earlier clients.

**Cost.** None.

**Tests.** `StemViewTest.ARunVerifiesOnlyTheFramesThatItDeclares`.
