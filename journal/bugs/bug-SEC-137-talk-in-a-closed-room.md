# SEC-137: members of a closed room were still heard

**Found by.** A simulated run on a slow uplink that lasted far longer than its workload ([CHECK-11](bug-CHECK-11-checker-gaps.md)).

**Symptom.** A session lasts while a take of its room is writable: 20 s if a singer has vanished, and longer while the stores are down or a link is congested. Its microphone stayed live after the `close`, and the talk took the bandwidth that the take's frames needed.

**Fix.** A client that has seen the `close` sends only the frames of takes. An app on an earlier library still talks.

Simulated: five rooms sing 40 s and close, each with one singer behind a bottleneck in both directions.

| kbit/s | Last take finished, before | After | The singer's concealed share from 12 to 38 s, by room |
|---|---|---|---|
| 80 | 143 s | 64 s | 0 to 1% |
| 64 | 212 s | 97 s | 0 to 1% |
| 60 | 255 s | 107 s | 1 to 12% |
| 56 | 493 s | 126 s | 2 to 5% |
| 50 | Not within the run, with 61% of the frames saved | The same, with 95% | 20 to 100% |

**Tests.** `ClosedRoomTest.NobodyIsHeardWhileTheLastTakeWaitsForASinger`.
