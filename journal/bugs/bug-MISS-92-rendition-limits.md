# MISS-92: renditions that miss their loudness or their first-audio time

[rendition-levels.md](../rendition-levels.md) has the options and the runs.

| Case | Cause | State | Test |
|---|---|---|---|
| A take of over 6 minutes whose loudness varies much was 1.1 LU from the target | Its levels came from a sample | Fixed | `SlowUnevenRenditionTest` |
| A short take with quiet passages and noisy pauses was up to 2.4 LU low | The estimate left the pauses out of the relative gate | Fixed | `AQuietPassageCountsIfTheRoomNoiseOfALongPauseLowersTheGate` |
| Bursts of noise without a voice are up to 5 LU low | The true peak limit | Correct | `ShortBurstsAreAsLoudAsTheTruePeakLimitAllows` |
| A cold take of 40 minutes that only the archive has started after 0.5 s | The sample read every part whole | It now reads 7.6 MB instead of 77.6 | `RangedReadTest` |
| A range with an end of a cold FLAC waited for the whole rendering | The response had to name the file's length | Fixed | `AColdFlacAnswersARangeWithAnEndBeforeItIsRendered` |
| `bytes=0-1`, `bytes=N-` and `bytes=-N` of a cold FLAC wait for the whole rendering | They need the length. Only verbatim frames, as large as WAV, would have a known one | Open | The expected failure in the same test |
