# WRONG-43: a listener's position stepped back, and over 4,096 gaps left a take incomplete

**Found by.** Independent testers, clients and platform: seen once, and from reading. Both were then reproduced in the
simulator

**Symptom.** `cuckoo_get_backing_position` of a listener fell by up to 7 ms. A run with over 4,096 gaps, as from a noise
gate, had its declaration refused with 400.

**Cause.** The playout stretches by repeating a pitch period, and the position repeated with it. A declaration had to
list every range, in at most 4,096.

**Fix.** The position holds during a repeated period. Past 3,840 ranges, frames go only into the hash sum, and
`last_unlisted_frame` tells the stores how far to hash.

**Cost.** One new field in `CaptureDeclaration`; older servers leave such a stem incomplete, as before. A missing
unlisted frame makes the stem incomplete without an entry in `missing_ranges`.

**Tests.** `DeviceTest.AListenersPositionNeverDecreasesWhileThePlayoutStretches`,
`UploadPermissionTest.StemWithMoreGapsThanADeclarationListsIsCompleteOnlyWithEveryFrame`,
`SpoolTest.RecoversAndCountsFramesThatTheDeclarationDoesNotList`.
