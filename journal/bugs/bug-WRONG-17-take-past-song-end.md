# WRONG-17: the talk after a song was saved while its stop was late

**Found by.** Independent testers: request history, mixers and rooms, and HTTP API

**Symptom.** With etcd down over the end of a song of 400 frames, the take had about 1,300. A seek to just before the
end added up to 11.

**Cause.** The end of a song is a committed event with a notice period. A client stopped recording by itself only while
it did not hear its primary.

**Fix.** The client sends every frame past the end of its take's song as `is_reduced`, which is mixed and never saved,
and does not spool it. It remembers that end for each take, because the room can have chosen the next song before the
take's last frame. The take's length is limited as in LOSS-4.

**Cost.** None on the wire. An app on an earlier libcuckoo still saves that talk.

**Tests.** `TakeEndTest.TalkAfterTheSongIsHeardAndNotSavedWhileEtcdDelaysTheStop`,
`TakeEndTest.ShorterNextSongCutsNothingFromAStoppingTake`, `tests/repro/history/take_runs_past_song_end.py`,
`tests/repro/mixer/song_end_missed_without_etcd.py`, `tests/repro/api/take_longer_than_song.py`.

**Rejected and remaining.** A refusal by the mixer would stall earlier clients, and make them report a loss after a good
take. Dropping the frames in the client would silence the room for the whole outage.

**Earlier apps.** A server can acknowledge such a frame, and must then keep it; refuse it, which gives a false loss
(WRONG-57); or ignore it, which stalls the app (LOSS-23). Ending renderings at the song's length would hide the talk from
files but not from the frames routes, and files are promised to end at the furthest position that a singer reached.

Two server-side fixes were built, and run on real processes with `tests/repro/mixer/previous_client_saves_talk_after_song.py`:

| Frames past the song | Talk saved | Take | The app's session |
|---|---|---|---|
| Saved, as now | 562 frames | Complete | `CUCKOO_OK` |
| Refused by mixers and coordinators | None | Complete | `CUCKOO_DATA_LOSS`, 504 frames abandoned. The script of WRONG-57 fails too, without any fault of a server |
| Acknowledged and dropped by the mixer | None | Incomplete, because the app declares them | `CUCKOO_OK`, with 909 frames counted as saved of 400 stored |

So no server can fix it. Once that library has captured a frame, it counts it as saved or as lost, or never ends. The first obliges the stores to keep it, and the second is a false loss.
It stops capturing only at a stop event, which must have committed, or while its primary is silent, which would also silence the room.
`UploadPermissionTest.TalkAfterTheSongOfAnEarlierAppShouldNotBeSaved` is the expected failure.

**A wrong guess.** Simulated seed 52000867, whose mixes kept a song's stamps for 1.4 s after its stop, was listed here. That stop was a command, and the cause was [WRONG-25](bug-WRONG-25-seek-announced-late.md).

**Outcome.** Mixers and coordinators refuse such frames from every client; the library of f00763d reports them as lost. See [refused frames](../refused-frames.md).
