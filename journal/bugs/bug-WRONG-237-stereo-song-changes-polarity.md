# WRONG-237: a wide stereo song is stored with polarity flips

**Found by.** A tester, from the reports of other systems' users.

**Symptom.** The right channel of a detuned pad was inverted at times, with clicks.

**Cause.** The track was built from the mono mix, which inverts a channel while it cancels the other. That is meant for a balanced microphone. A native client's playback of a stored song, `--backing` and the mix over a backing file did the same.

**Fix.** Music is decoded as the mid and side of a downmix with constant gains. Where it is needed in mono, one decision covers the whole file: the side is used if the channels cancel throughout.

**Cost.** A backing file is decoded up to three times. An affected song gets another id when it is added again; the others keep theirs.

**Tests.** `BackingTrackTest.ChannelsThatDriftInPhaseKeepTheirPolarity` and `AnInvertedChannelIsStoredAsItIsAndDoesNotCancelInMono`.
