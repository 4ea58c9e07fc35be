# MISS-92: renditions that miss their loudness or their first-audio time

All are measured; [renditions.md](../renditions.md) and [render-once.md](../render-once.md) have the runs. No test in CI shows them.

| Case | Result | Cause |
|---|---|---|
| A take of over 6 minutes whose loudness varies much | 1.1 LU from the target in one of four trials | Its loudness is estimated from a sample, so that the first audio need not wait |
| Bursts of noise without a voice | Up to 5 LU low | Not traced |
| A cold take of 40 minutes that only the archive has | First audio after about 0.5 s | The sample reads every part whole |
| A range of a cold FLAC | Waits for the whole render | Its length is unknown until then |
