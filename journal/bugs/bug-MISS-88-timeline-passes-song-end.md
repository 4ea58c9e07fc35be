# MISS-88: a take's timeline passes the song's end if its stop is late

**Found by.** Independent testers, history of clients' requests.

**Symptom.** With frozen mixers or a slow etcd at the song's end, the take's last segment starts up to 5 s after the song's `frame_count` (C8).
Since WRONG-17, the take's frames and files still end with the song.

**Cause.** The stop is a command, and takes effect after its announcement. It was not traced further.

**Fix.** The API's view of a take moves a late pause or stop back to the song's end, limits every `left_frame_index`, and gives the real
tick as `stop_tick`. That also corrects takes that are stored already. A seek that takes effect after the end keeps its tick, which dates its frames.

**Rejected.** Dating the stop back in the room would announce it after its position. Changing the stored description would break
the stores' rule that a segment only moves to a later tick, by which they tell a former primary's stop from its successor's.

**Tests.** `TakeViewTest`, `tests/regression/test_song_end.py`.

**A later case.** A history of real processes had a pause that a failover delayed to frame 622 of 600, then a play and a seek. The view listed the pause at 600 and the play at 622,
so it now limits every `start_frame_index` too. The seek keeps its tick, so that play still lasts one tick past the song's end, without a frame.
