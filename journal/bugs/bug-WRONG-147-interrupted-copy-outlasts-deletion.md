# WRONG-147: the audio of an interrupted copy outlasts deletion and retention

**Symptom.** A cluster is lost after it has copied a take's audio, and before the revision's document. In the restored cluster, `DELETE` gets 404, retention skips the take, and the audio and user ids stay in the bucket for good. Only an erasure removed them. Found by reading, and reproduced in the simulator.

**Cause.** Both took a take without a revision for one that the bucket does not have.

**Fix.** A deletion applies to a take with any file, and retention deletes a take whose index entry is older than the cutoff and which has no manifest.
Such a take has no time of its seal, so its start alone decides. It cannot be read either way. Its empty entries under `users/` stay until an erasure.

**Tests.** `ArchiveRestore.ADeletionRemovesTheAudioOfAnInterruptedCopy` and `ArchiveRetention.RemovesTheAudioOfAnInterruptedCopy`.
