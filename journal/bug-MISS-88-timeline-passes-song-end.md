# MISS-88: a take's timeline passes the song's end if its stop is late (open)

**Found by.** Independent testers, history of clients' requests.

**Symptom.** With frozen mixers or a slow etcd at the song's end, the take's last segment starts up to 5 s after the song's `frame_count` (C8).
Since WRONG-17, the take's frames and files still end with the song.

**Cause.** The stop is a command, and takes effect after its announcement. It was not traced further.

**Fix.** Not reached. Dating the stop back would announce it after its position.

**Test.** `tests/repro/known/timeline_passes_song_end.py` is the expected failure.
