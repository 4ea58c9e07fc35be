# WRONG-106: a huge backing sample defeated the limiter

**Found by.** A tester's lead; confirmed by a developer, clients

**Symptom.** With a float backing file that had a sample of 3e38, and a positive backing gain, the mix reached full scale with the wrong sign (A11).

**Cause.** The product overflowed to infinity, and the limiter's gain of 0 made it NaN.

**Fix.** The renderer clamps backing samples to ±1e30. Clamping to full scale was rejected: it would distort float files that the limiter handles well.

**Cost.** One pass over each backing block.

**Tests.** `ExportTest.TheLargestFiniteBackingSamplesAreLimited`.
