# WRONG-78: an abandoned take listed no holes

**Found by.** A lead from reading; confirmed by a developer, downloads

**Symptom.** A singer muted for 2 s, and then the app and all mixers died. The stem had 195 frames, its WAV 295, and `holes` was empty.

**Cause.** Holes ended at `abandoned_tick`, which is the start of the last segment (LOSS-4). Renderings go on to the last saved frame.

**Fix.** The coordinator lists holes up to the latest saved frame of any stem. It does so when it reads the take, so stored takes are
right too, and manifests do not change.

**Cost.** One more pass over the ranges of such a take.

**Tests.** `TakeApiTest.AnAbandonedTakeListsHolesUpToTheFurthestFrameOfAnyStem`, `tests/repro/mixer/abandoned_take_has_no_holes.py`.
