# SEC-15: a member could use up the backend's command ids, or lengthen a take

**Found by.** Independent tester, guards, from reading

**Symptom.** A member who guessed the backend's id or idempotency key could send it first, so that the backend's removal
got 409. A singer who pretended to be offline could upload frames for as long as time had passed since the stop.

**Cause.** All senders shared one space of ids. An open capture window had no limit on positions, and mixers had one
position bound for all open takes.

**Fix.** Events and rejections record whether a member sent the command, and the backend's commands ignore those.
`CapturePermit` bounds positions per segment.

**Cost.** 3 bytes per event of a member.

**Tests.** `CommandHistoryTest.MemberCannotUseUpAnIdOfTheBackend`,
`SingingRoom.AMembersRejectedCommandDoesNotUseUpAnIdOfTheBackend`,
and, as an expected failure, `CapturePermitTest.AClientThatMissedTheStopCountsOn`.

**Rejected and remaining.** Keying the derived id with the cluster secret would break retries across a rotation, and
leave explicit ids guessable. Refusing frames over 1 s past a song's length was undone (WRONG-57), so lengthening a take
is still open. For a song without a length, a singer who pretends to be offline sends the same requests
as one who is, so no fix keeps the latter's frames.

For a song with a length, the refusal was built again, and again gave an honest app on libcuckoo of f00763d `CUCKOO_DATA_LOSS` ([WRONG-17](bug-WRONG-17-take-past-song-end.md)).
That app records about 12 frames whenever it reconnects, however long after the song, and one such frame is all that a member needs to lengthen the take. So no limit on
position or count separates the two. Ending the files at the song's length would cut frames from takes that are stored today.

**Outcome.** Frames past a song's length are refused, and without a length those from `max_overrun_s` after the stop. See [refused frames](../refused-frames.md). Tests: `UploadPermissionTest.FramesPastTheSongsLengthAreRefused`, `WithoutALengthFramesPastTheMaximumOverrunAreRefused`.
