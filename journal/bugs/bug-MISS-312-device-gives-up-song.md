# MISS-312: `cuckoo sing --device` gave up a song at one 429

**Found by.** Independent tester, clients

**Symptom.** After a host had stepped through 14 songs in 2 s, the singer was never ready and had no music.

**Cause.** A 429 was not retried, and the tracks of replaced songs were downloaded too. A regained seat also silenced the track, and downloaded it again.

**Fix.** A 429 is retried. A load ends when the song changes, and a loaded song is kept.

**Cost.** None.

**Tests.** `test_last_of_many_quickly_chosen_songs_is_loaded` in `tests/regression/test_sound_device.py`.
