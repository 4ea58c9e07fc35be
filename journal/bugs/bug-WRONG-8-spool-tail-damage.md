# WRONG-8: damage to the end of a log gave a short, complete stem

**Found by.** Independent tester, clients

**Symptom.** With the last 32 KiB of the newest file zeroed, 172 of 551 frames were lost. The upload returned OK, and
the stem was complete.

**Cause.** The reader fell back to an older checkpoint, and with the marker present the log looked like that of a killed
app.

**Fix.** The volatile copy (see LOSS-17) has the newest checkpoint, so the lost frames are counted exactly. Without it
the end is unknown, which gives `CUCKOO_DATA_LOSS` and no declaration. An older release's marker on disk counts only if
the newest file ends with an intact record.

**Cost.** None beyond LOSS-17.

**Tests.** `SpoolTest.DamageToTheEndOfTheNewestFileIsAnError`, `SpoolTest.DeclaresAKilledRunWhoseMarkerIsOnDisk`,
`tests/repro/client/spool_tail_damage.py`.
