# LOSS-207: a song that is added during its deletion has no track

**Found by.** A tester, on real processes.

**Symptom.** Both requests succeed. The song is listed, its track has no body, and its takes' renditions get 503.

**Cause.** Both requests wrote the same five keys, in no common order. Lyrics that were posted during a deletion also returned with the next addition.

**Fix.** Each addition has its own parts, and the entry is the commit point; see [the design](../song-commits.md).

**Cost.** Reading a song takes three rounds of requests instead of one. An interrupted addition can leave objects that nothing removes. A coordinator of the former release cannot read the track of a new song.

**Tests.** `SongLibraryTest`, which interrupts an addition and a deletion at each of their requests.
