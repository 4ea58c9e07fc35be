# WRONG-233: a song's deletion gets 503 after it has removed the track

**Found by.** A tester, on real processes.

**Symptom.** The bucket refuses the fourth DELETE. The request gets 503, and the song is listed without lyrics and a track.

**Cause.** The entry was deleted last, and each step's error was passed on.

**Fix.** The entry is deleted first, and any later failure is 504. A note that is written before it lets a retry find the remaining parts.

**Cost.** Five more requests per deletion.

**Tests.** `SongLibraryTest.ADeletionIsUnavailableOnlyWithoutEffectAndARetryFinishesIt`.
