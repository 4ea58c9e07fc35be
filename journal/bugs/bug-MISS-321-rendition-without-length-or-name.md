# MISS-321: a rendition has no length, name or title

**Found by.** A tester, from the reports of other systems' users.

**Symptom.** Tag editors read an M4A rendition's length as 0. No rendition had a file name or a title tag.

**Cause.** Only the `mehd` box had the length, because Apple's players are reported to add the fragments to the length in the other boxes.

**Fix.** `mvhd` has the length too, which TagLib reads if `mdhd` has none. The track's own boxes keep 0. Chromium and FFmpeg read the right length; no Apple player was available. Files have a name, and the compressed ones a title.

**Cost.** The title is part of a rendition's version, so renaming a song renders its takes again.

**Tests.** `RenditionTest.ACompressedFileHasTheTitleAndAnM4aFileItsLength` and `ThreadedRenditionApiTest.ASongOfAnEarlierReleaseIsIndexedAtItsFirstUse`.
