# WRONG-236: lossy renditions exceed the true peak limit

**Found by.** A tester, on real processes.

**Symptom.** Snare-like bursts reached +1.1 dBTP in M4A, -0.6 in MP3 and -0.8 in Opus.

**Cause.** A chunk whose samples stayed under 0.56 was not decoded and checked, and the frame in which two chunks overlap was only lowered to that level. AAC raised a sample of 0.47 to 1.03.

**Fix.** Every chunk is decoded and checked. No encoder can decode a joint, so both chunks encode the eight frames around it as a trial, and lower the joint until its peak plus 1.5 times the trial's largest error is under the limit.
That is a margin and not a proof. Measured on 16 signals of clipped noise bursts, 40 s each, in chunks of 13 packets:

| Codec | Joints | Frames above 0.865 before | Largest peak before | After |
|---|---|---|---|---|
| AAC | 2,304 | 20 | 1.079 | 0.858 |
| MP3 | 2,048 | 0 | 0.859 | 0.859 |
| Opus | 2,448 | 564 | 1.057 | 0.860 |

**Cost.** 16 more frames are encoded and decoded per chunk of about 230, and quiet chunks are decoded too. Kept renditions are rendered again.

**Tests.** `SlowLossyEncoderTest.SnareDrumsOfAnyLevelStayUnderTheTruePeakLimitAlsoAtJoints`.
