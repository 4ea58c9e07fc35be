# Release check: rooms, commands, takes, events and stores

**Question.** Do the brief's and the documents' promises hold in what real clients send and receive while real nodes fail? The ids are those of the checkers' output.

**Method.** `tests/load/run_load.py` runs uneven traffic under random faults, now also with a group that waits. The new `run_outage.py` sends mutes, removals, erasures and deletions
before, during and after one long outage, alone or combined: etcd lost or restored and then recovered, a group that waits, all mixers lost, or two lost in a cluster that is full of reserved seats. Its clients are processes on libcuckoo.

Measured: 5 runs of the first and 13 of the second, from d9124fa9 to the fixes below, on 22 shared cores with a load average of 40 to 300. So outcomes count, and times do not.
Three more runs could not create a room in two minutes, because reads of etcd took a second. The checkers found all 10 faults that were planted in two records: frames dropped, repeated or shifted, a false 404, a false mute and a false erasure.

## Verdicts

| Promise | Verdict | Cases; flagged |
|---|---|---|
| B2: a saved frame is read back, with its hash, with a store down | Holds | 1,315,483 hashes; 0 |
| B3, S7, S8: once, in order, and in every later revision; reads are identical | Holds | 1,651,989 frames; 0 |
| S1, S12: every sung position is stored, through each outage | Holds, but for the open case of [LOSS-136](bugs/bug-LOSS-136-take-known-to-no-store.md) | 682,885 positions; one take of 307 was lost, unacknowledged |
| S5, S6: `is_complete`, ranges and holes are true | Holds | 2,001 stems; 0 |
| C9, P6, P7: nothing is stored or heard after a confirmed mute or removal, also of an offline singer; a refused one changes nothing | Holds | 58,609 positions and 49,841 blocks; 0 |
| C7: `close` ends the room | Failed by reading, and fixed: [SEC-137](bugs/bug-SEC-137-talk-in-a-closed-room.md) | |
| P8, P9, S22, S23: an erased user or deleted take does not return, and the id is on no disk | Holds | 1,658; 0 |
| B9, C1, C5: one order; applied once, or never if rejected; retries return the first result | Holds | 11,277 events and 2,304 commands; 0 |
| B10, C4: one position, announced ahead | Holds, except on [starved mixers](bugs/bug-CHECK-12-checks-under-starvation.md#reproduced-with-every-violation-classified) | 3,446; 0 |
| B6: positions never go back | Holds. A room that is placed again can [step](bugs/bug-MISS-135-clock-steps-at-a-recovery.md) | 151,913 blocks; 0 |
| B4: voices in a mix agree, to one frame | Holds | 149,578 blocks; 0 |
| C14 to C16: the feed has each event once, in one order; a recovery, and nothing else, ends a cursor | Holds | 25,606 events; 0 |
| O16, O17: a recovery ends all rooms, and their takes finish, are listed and accept uploads | Holds, after LOSS-136 | 7 recoveries |
| A4, A6, S9, S10: one room per key; lists are complete; reads never go back, and find the take | Holds, after LOSS-136 | 14,983; 0 besides that take |
| B11, L13: no admitted room is lost with two or all mixers | Holds | 89 rooms; 0 |
| L15: refusals begin at 90% | Shown once, at 97%. Twice, mixers refused earlier for lack of CPU | 3; 2 |
| B2 in an overload | Holds: [CHECK-14](bugs/bug-CHECK-14-whole-peak.md), CHECK-12 | 4,446,136 frames; 0 |
| K17: a link of 60 kbit/s | Holds (simulated), with up to 12% concealed. The figures are now in the manual | |
| B7, C2, C6, L14: gaps and latencies | **Not shown** on this machine | Hundreds flagged, nearly all in the runs with the highest load |

**Not checked here:** B1, B5, B8, B12 to B14 and L2 to L8, which need the harness's packet times; disk faults other than a wipe; retention; credentials and rate limits; a full cluster's audio load.

**After the fixes,** two more batches ran at 44 and 61% steal time. In the first, of six clusters, three could not set up their rooms. The second had one random run and four with outages.
Neither flagged a lost frame, a broken order, or a mute or erasure that failed. They flagged times, early refusals, one refused room that closed late, and the first two kinds below. All 140 such frames of the second's outage runs were at a jump.

## The other flags

| Flag | What it was |
|---|---|
| 41 stems with 4 to 14 frames of a neighbouring position's tone, all at a load average of 200 or more | All 325 such frames of three runs were at a jump of that phone's own position, after missed callbacks. Silencing the phone after an overrun left some, mostly next to a hole |
| Two phones had a tone in their own band, in 11 and 17 blocks of 10 ms | Probably distortion. In four records, such tones last at most 70 ms, and a band in which nobody sings has about half as many. The harness found no own voice in two overloads |
| 41 frames abandoned after a backend's `leave` | Sung after it, in the same starved run. Not traced further |
| A refused room closed after 63 s; a room stayed open | The same load. Only a duplicate request had returned the second, so the recorder never closed it |
| A take past its song's end | The checker's error: a late seek keeps its tick ([MISS-88](bugs/bug-MISS-88-timeline-passes-song-end.md)). It now judges the stored frames instead |
| A saved count above the stored one | The new checker's error: it skipped the stem of a phone that was killed 1.3 s after the play |
| Positions after a recovery were not stored | The room had ended. The track plays on until the uploads are done, which took up to 17 s; the runbook now says so |

A mute that waits for a group is refused only at the coordinator's limit of 3 s, so the check of 2 s leaves those commands out.

**A wrong `objects_dir`** makes archived events look missing (by reading). A cursor then gets `conflict` and a webhook `events_lost`, so nothing is skipped silently. That was left, and is documented.
