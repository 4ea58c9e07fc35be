# WRONG-110: muted frames were reported as lost after a kill

**Found by.** Reading the second fix of MISS-51.

**Cause.** Frames that were captured before the app heard of a mute wait behind the backlog, and the mark that their refusal is no loss was only in memory.

| Option | Result |
|---|---|
| The coordinator names the frames of the second after a mute, and the client keeps no mark | Rejected. Only the client knows when it heard of the mute. An offline singer's count would be 35 frames too low, and a short mute while offline would lose frames without an error |
| The mark is part of the next periodic checkpoint | Rejected. It leaves 0.4 s, and on a slow disk that checkpoint is deferred |
| **A change that a recovery cannot derive from the frames writes a checkpoint at once** | Chosen. `muted_ranges` is a new field, so older spools open as before. It costs one sync per late mute |

**The same kind,** each shown by a test first:

- A kill within 0.4 s of a take's first unplayed frame gave a complete stem, and one after its first unverified frame gave a verified stem. Both now follow the same rule.
- A removal that arrived 0.6 s late reported 15 lost frames (simulated). It now counts like a mute.
- Muted frames of a deleted take were counted as lost.

Muted frames that are missing from a damaged spool still count, because their hashes are in the declaration and the stem is incomplete.
A mute that the app never heard, because it was killed first, is that of an offline singer.

**Tests.** `OutageTest.MuteThatArrivesLateIsNoLossAfterAKill`, `RemovalThatArrivesLateIsNoLoss`; `SpoolTest.MutedFrames*`, `TheCheckpointOfAMuteIsNotDeferredOnASlowDisk`, `AKillRightAfterAnUnplayedOrUnverifiedFrameStillDeclaresIt`.
