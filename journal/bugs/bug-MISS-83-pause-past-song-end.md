# MISS-83: a pause past the song's end kept the take open

**Found by.** An independent tester, takes.

**Symptom.** In a song of 500 frames, a seek to 499 and a pause left the room paused at frame 500 to 505, and the take did not stop.

**Cause.** A pause takes effect after its notice period, which can pass the song's end. Only a playing song was stopped there.

**Fix.** A song that is paused at or past its end stops too. Refusing the pause would not do, because a slow commit moves its position after it was accepted.

**Cost.** A seek after such a pause no longer continues the take.

**Tests.** `TakeEndTest.OnlyAPausePastTheSongsEndStopsTheTake`, `tests/repro/api/pause_past_song_end.py`.
