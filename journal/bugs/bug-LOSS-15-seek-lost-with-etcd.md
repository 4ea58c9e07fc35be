# LOSS-15: singers discarded everything sung after a seek that was lost with etcd and the mixers

**Found by.** Known from reading; shown by an independent tester, known bugs

**Symptom.** etcd and all mixers were lost 15 ms after a seek. The stores recovered the take without that segment, and
each upload was refused from the seek on.

**Cause.** A segment that the description lacked was a final refusal, although a description that was finished without
the record can be out of date.

**Fix.** Such a take accepts frames at unknown positions of later segments, up to the song's end, from a run whose last
capture window is open. The mixer also sends each change of a description at once (SEC-9).

**Cost.** In such a take, an unmuted singer can name a segment that never existed.

**Tests.** `UploadPermissionTest.TakeThatTheStoresRecoveredAcceptsASegmentThatTheyMissed`,
`tests/repro/known/seek_lost_with_etcd_and_mixers.py`.

**Rejected and remaining.** Delaying the seek's response until the stores have it would pass the script and keep the
bug, because singers act on the announcement. Delaying the announcement would make commands depend on the stores.
