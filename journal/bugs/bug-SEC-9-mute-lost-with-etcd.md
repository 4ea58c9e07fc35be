# SEC-9: an acknowledged mute was lost with etcd and the mixers

**Found by.** Known from reading; shown by an independent tester, known bugs

**Symptom.** etcd and all mixers were lost right after the response to a mute. The recovered take accepted 500 of 500
muted frames.

**Cause.** The stores' copy of the capture windows left with the next batch, up to 50 ms later, and the response did not
wait for it.

**Fix.** Changes of a recording take are sent at once. A mute, removal or leave is announced as before, but its response
waits until two stores have synced the windows.

**Cost.** Those responses take one sync longer, and up to 700 ms with slow stores. A play, seek or join costs one more
request per replica.

**Tests.** `UploadPermissionTest.AcknowledgedMuteOutlivesEtcdTheMixersAndAPowerLossOfTheStores`,
`tests/repro/known/mute_lost_with_etcd_and_mixers.py`.

**Rejected and remaining.** Commands must work while the stores are down or slow, so the wait is bounded. If etcd and
the mixers are lost at such a time, no copy of the mute remains.
