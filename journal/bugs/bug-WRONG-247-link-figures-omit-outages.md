# WRONG-247: a take's link figures omit outages (fixed)

**Found by.** Two independent testers, on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| After an outage of all singers until the song's end, the link is flawless: 93 of 600 frames mixed, and none concealed | A primary that hears nobody defers its counts, and nothing counted after the stop | The deferred counts are added once the take has stopped. The figures of a member who leaves before that have `is_partial` |
| After a restart of all mixers, the figures cover a part of the take without `is_partial` | Only another mixer's surviving share set the flag | A take that began under an earlier epoch is partial |
| No gap exceeds 10 s | A silent member's channel closes after 10 s, and only channels counted | A capturing singer without a channel counts as concealed |
| The last 250 ms are missing | The first snapshot after the stop would also have counted talk | The mix thread keeps a copy of the counts at the last recorded tick |

**Cost.** A room whose singers have all vanished in a song handles every tick until the stop, instead of one in 50. It uses no engine time.

**Tests.** `TakeLinksOutageTest`.
