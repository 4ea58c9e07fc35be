# MISS-311: a saved mix cuts other listeners' downloads

**Found by.** A tester, on real processes.

**Symptom.** A download of a kept rendition ended early when the take's next mix was kept.

**Cause.** That removes the former parts, and only a failure of the first part led to a rendering.

**Fix.** Any chunk that cannot be fetched is read from a rendering of the same state, which has the same bytes. That also covers a damaged part and an outage of the bucket.

**Cost.** None.

**Tests.** `ThreadedRenditionApiTest.ADownloadOutlastsTheRemovalOfItsKeptFileByAnEdit`. `ADamagedKeptFileIsNeverServedAndIsReplaced` expected a cut download, and now expects the whole file.
