# The spool says what it does not know

**Problem.** A recovered spool reported `CUCKOO_DATA_LOSS` when it could not prove that nothing was lost (WRONG-9), and counted frames as lost that a mixer had saved (WRONG-91).
Two mechanisms made the first rarer and the count closer, and neither saved a frame.

**Rule.** A loss is reported only if it is certain. Otherwise the result is `CUCKOO_UNKNOWN_OUTCOME`, and the stem stays incomplete.

| Mechanism | Decision |
|---|---|
| The copy in `/dev/shm` | Kept. It is the only copy of the frames while the disk is full, read-only or hung |
| The exit record: a robust futex and an idle thread per log | Kept. Deleting it was tried and reverted: a kill followed by an orderly reboot, or with a full `/dev/shm`, then left a stem incomplete whose end can be known |
| Counters in file names | Deleted. With neither copy writable, the app gets `CUCKOO_EVENT_SPOOL_ERROR` while it can still act, and the end is unknown after a kill |

**Counting.** Options for the frames that a checkpoint declares and the log lacks:

| Option | Result |
|---|---|
| Call the count an upper bound | Rejected: the stores know the answer |
| Compare the whole declaration with the stem after the upload | Rejected: an upload to a finished take shows only in the next revision, so the count would be too high |
| **Ask for just those positions** | Chosen. Only a mixer can have saved them, so the answer is final once the take is finished. The upload waits until then |

Beyond 3,840 gaps in a capture, or 1,024 in a log, the positions are not recorded, and the outcome is unknown.
