# SEC-273: muted audio entered an archived take (fixed)

**Found by.** A review of the design, then shown on real processes.

**Symptom.** A former primary held frames from after a mute. Once the take had moved, it sent them to a store that had missed the move, and an archiver made a revision of them.

**Cause.** The marker of a move dropped the take's capture fences, so the former primary's read found none.

**Fix.** A marker and a tombstone keep the fences.

**Not covered.** The fences expire with the marker, 8 days after the take's end.

**Cost.** A few bytes per marker.

**Tests.** `ArchiveRemoval.KeepsTheCaptureFencesAsAMoveDoes`.
