# LOSS-223: an unwitnessed restore of etcd undoes commands (open)

**Found by.** A review of `docs/limits.md`. It is the rest of [WRONG-82](bug-WRONG-82-restored-etcd.md).

**Symptom.** etcd's directories are restored from a recent copy while no node stays connected. A closed room is open again, and sequence numbers repeat. Only the feed says `history_unverified` (simulated).

**Cause.** A command is acknowledged once etcd has it. If the mixers and coordinators that saw it have stopped, and no store has reported since, [every process and disk is as after a harmless restart](../etcd-periods.md#the-limit).

**What was done.** Commands that end a capture are now recorded on two stores before their answer ([SEC-274](bug-SEC-274-restored-etcd-lifts-fence.md)). A mixer that meets such a record stops the cluster until a recovery, so no muted audio is saved.

**Why the rest is open.** A fix must either put a witness outside etcd before each answer, or treat the harmless restart alike. These are arguments; neither was built.

| Option | Against |
|---|---|
| Two stores record the revision before every answer | `play` would wait for the stores, which the brief forbids. For `close` alone it would be allowed, but a room could then not be closed during an outage of its stores |
| End the open rooms, or wait for an operator, after every unverified period | An upgrade, a restart of `cuckoo up` and a power loss must keep their rooms without an operator |
| Send the revision to the stores with the next append | That shortens the window, and does nothing for a room that is not singing |

**Test.** The expected failure `UnwitnessedRestoreTest.CopiedDirectoryUndoesNoAcknowledgedCommand`.
