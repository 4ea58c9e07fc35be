# SEC-5: a mute or removal after the seal was ignored

**Found by.** Known from reading; shown by an independent tester, known bugs

**Symptom.** A singer who was offline over the stop had 8 s of audio from after a mute or removal in the take.

**Cause.** The room stopped updating a take's capture windows at its seal, although that singer's window stayed open.

**Fix.** The seal event names the singers who have not settled, and the record keeps their windows up to date
(`unsettled_captures.cpp`). Uploads read them there first. The primary merges each change into the finished take by
sealing it again, and deletes a closed room only after that.

**Cost.** One more etcd read per upload. Each such change makes a revision of the take.

**Tests.** `UploadPermissionTest.MuteAndUnmuteAfterTheSealApplyAtOnceAndOutlastTheRoom`,
`tests/repro/known/mute_after_seal_ignored.py`.

**Rejected and remaining.** Closing the windows at the seal would lose offline singing. Writing only to the stores would
leave a gap until the revision. An upload that cannot read etcd had that gap until SEC-18. A room tracks at most 64 such
windows.
