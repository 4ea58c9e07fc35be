# LOSS-213: a take moves without its annotations being read back

**Found by.** The operator tester.

**Symptom.** With a corrupt annotations object the moved take gets `data_loss`, and with a missing one a revoked link plays after a restore.

**Cause.** The move compared revisions only.

**Fix.** `TakeMover::verify_records` precedes every marker. It reads the annotations back, and writes them again from the stores if they are missing, corrupt or older. It does the same for erasures.

**Cost.** Two LIST requests and one GET for the move of a take with annotations.

**Tests.** `ArchiveDamage.AMoveWritesMissingOrCorruptAnnotationsAgain`.
