# The client's spool

## Problem

A client kept its unsaved frames in memory, for the mixers only. A singer who was offline for 40 s over a song's end
lost 749 of 1,000 frames, and libcuckoo reported success. A killed app lost its whole backlog. After an outage
of 70 s the stem had a hole of 0.54 s: the rejoin carried a `first_tick` in the future, which exists to keep two runs
of an app apart, and the client applied it to the run that had never stopped.

## Choices

| Question | Options | Chosen |
|---|---|---|
| File layout | One log per take with compaction; one file per batch; rotating files | Files of 64 KiB that are deleted whole. Nothing is rewritten, so no append waits for a sync and a rename. Under 80 kB while the mixers save |
| Damage | Stop at the first bad record; resynchronize | One marker and CRC per frame, and the token and declaration in every checkpoint. 21 bytes a frame. In 200 single-bit flips, none cost more than one frame |
| Declared hash | Streaming SHA-256; a sum of per-frame hashes | The sum. Saved frames are deleted, so the hash must resume from a checkpoint, and a refused frame must come out again |
| When full | Evict the oldest; refuse the newest | New frames wait in memory. Eviction loses data even if the app lives |
| Sharing a directory | A lock per file; one per app | One locked subdirectory per running app, whose files the next app moves into its own. With locks per file, two apps could each recover half a log |
| Expiry | By the device's clock; by the server | By both: a 401 or 404 when the device's clock says 8 days, since one wrong clock must not delete audio |

## Wrong guesses

- The first version wrote frames with each checkpoint, every 0.4 s, which is within the promise. The checker then found
  stems that lacked up to 20 frames and were complete, because the relaunched app had declared only what the spool knew.
  Each frame is now written at once, and only synced with the checkpoint, on a second thread. A simulated kill loses
  nothing. A power loss can still shorten a complete stem by 0.4 s.
- Switching to uploads after 60 s without a mixer also caught an app that woke from a suspension and would have rejoined a moment
  later. The switch now needs a failed rejoin too.
- Declaring the takes in the spool is not enough. A killed or offline run keeps its seat for 60 s, and a take that
  begins meanwhile waits for that run's empty declaration. Each run now leaves a log without frames, and whoever recovers it asks
  a coordinator for those takes.
- A relaunch declared the last checkpoint on disk, so a stem was complete without what was sung after the disk had filled up.
  A full disk cannot record that, but it can remove a file. Each log now has an empty marker, which a failed write removes,
  and a log without one is never declared. A disk that hangs or refuses the removal too still looks like a kill.

## Cost

Measured on one core of a busy host, 2,000 takes of 1,000 frames, three runs: 0.24 to 0.25 us a frame without storage
(the copy and the hash), and 1.65 to 2.29 us with storage in memory. The load generator gives clients a storage only in
workloads that relaunch apps.
