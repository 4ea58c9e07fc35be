# WRONG-235: in a long take, +3 dB lowers a singer, and the file starts early

**Found by.** A tester, on real processes.

**Symptom.** In a take of 400 s, +3 dB lowered a singer by 14 dB, and the file started 30 s before the first note.

**Cause.** The description had the gains of a sample, which had missed the singer, while the middle was mixed by the gains of all frames. The first cell that the sample skipped was taken for the first note.

**Fix.** The description waits for the scan of all frames, and has its gains. A mix with a saved gain uses that scan's plan throughout. The sample is extended by every cell before its first note.

**Rejected.** Dropping the sample altogether is simpler, but every cold long rendition would then wait for the scan. Without a saved gain, the first and last 20 s therefore still have the sample's levels.

**Cost.** For a take of over 6 minutes, a cold description, and so the share page, waits for the scan. So does the audio of a mix with a saved gain. A long silence before the first note is read too.

**Tests.** `SlowUnevenRenditionTest.AGainAboveTheDescribedOneRaisesTheSingerByThatMuch`, `RenditionTest.ALongTakeStartsJustBeforeItsFirstNoteWhereverThatIs` and `ThreadedLongRenditionApiTest`.
