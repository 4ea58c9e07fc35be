# WRONG-228: a corrupt song is served with 200

**Found by.** A tester, on real processes.

**Symptom.** With one flipped byte, the track was served whole, and Chromium played the rest of it 256 ms early. `archive verify` succeeded.

**Cause.** No object of a song had a checksum that a reader used, and `verify` visited only takes.

**Fix.** The index has a hash for each 64 KiB of the track, which downloads and renditions check. The small objects carry their own checksums. An index that is damaged, or of an earlier release, is computed again from a track that matches `track_hash`. `verify_songs()` checks whole songs for `archive verify`.

**Wrong guess.** The checksum first ended each object. The test then cut an entry between two fields, which made a valid entry of an earlier release. It now comes first.

**Cost.** A download first reads the index, and a rendition reads up to 128 KiB more per range. The first read of an earlier release's song decodes the whole track once.

**Tests.** `SongLibraryTest.DamageToAnyObjectIsFoundAndNeverServed` and `ThreadedRenditionApiTest.ADamagedTrackIsNeverServedAndADamagedIndexIsReplaced`.
