# HANG-287: a kept file with a damaged entry is cut on every download

**Found by.** The sharing tester.

**Symptom.** Each download ends before its last chunk.

**Cause.** Nothing checked the entry's `byte_count`.

**Fix.** The entry has a hash of it. An entry with a wrong one counts as missing, so the file is rendered again.

**Cost.** Each file that an earlier release has kept is rendered once more.

**Tests.** `ThreadedRenditionApiTest.AKeptFileWithADamagedSizeIsRenderedAgain`.
