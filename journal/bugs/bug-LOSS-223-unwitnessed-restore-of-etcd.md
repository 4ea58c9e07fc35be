# LOSS-223: an unwitnessed restore of etcd undoes commands (open)

**Found by.** A review of `docs/limits.md`. It is the rest of [WRONG-82](bug-WRONG-82-restored-etcd.md).

**Symptom.** etcd's directories are restored from a recent copy while no node stays connected. A closed room is open again, and sequence numbers repeat. Only the feed says `history_unverified` (simulated).

**Cause.** A command is acknowledged once etcd has it. If the mixers and coordinators that saw it have stopped, and no store has reported since, [every process and disk is as after a harmless restart](../etcd-periods.md#the-limit).

**What was done.** Commands that end a capture are now recorded on two stores before their answer ([SEC-274](bug-SEC-274-restored-etcd-lifts-fence.md)). A mixer that meets such a record stops the cluster until a recovery, so no muted audio is saved.

**Why no full fix keeps the other promises.** Compare two runs. In the first, everything stops at time T and starts again. In the second, a `play` is acknowledged after T, everything stops, and etcd's directories return to T.
The first must keep its rooms without an operator, and the second must not serve the room without that `play`. So some durable state outside etcd must differ between them, and it must have been written before the answer, because the stop can follow the answer at once.
Mixers and coordinators have no durable state, the object store is optional, and a backend or member need never return. That leaves the stores, for which `play` must not wait: it succeeds while all of them are down, and then no disk but etcd's differs.

Each option therefore breaks a promise or only narrows the case. These are arguments; none was built.

| Option | Against |
|---|---|
| Two stores record the revision before every answer | `play` would wait for the stores, which the brief forbids. For `close` alone it would be allowed, but a room could then not be closed during an outage of its stores |
| End the open rooms, or wait for an operator, after every unverified period | An upgrade, a restart of `cuckoo up` and a power loss must keep their rooms without an operator |
| Send the revision to the stores with the next append | That shortens the window, and does nothing for a room that is not singing |
| Wait for the stores only while they answer | A slow store would delay every command up to a timeout, after which the case is back |
| A rejoining member reports its sequence number | It finds the restore only after the backend has had wrong answers, and not for a room whose members are gone. A member could also stop the cluster with a false number |
| Record the identity of the data directory, such as its inode | A snapshot of the volume keeps it, and etcd's API does not show it |

**Test.** The expected failure `UnwitnessedRestoreTest.CopiedDirectoryUndoesNoAcknowledgedCommand`.
