# LOSS-42: a leave skipped the save lease's check

**Found by.** An independent tester of the fixes, mixer.

**Symptom.** Both standbys, the stores and a singer's phone were cut off, and saved under a valid lease. On the other side a `leave` for that user got 200, and a second device then joined. About 500 acknowledged frames were not in the take.

**Cause.** The check of [LOSS-33](bug-LOSS-33-former-primary-saves.md) exempted any leave with the user's ticket or with `flag`. Neither shows that the seated run has stopped. The leave closed the capture window, so the join needed no check either.

**Fix.** Only a leave with the `Instance-Id` of the user's current run is exempt.

**Cost.** During a take, other leaves wait for a round trip to the stores, and can get 503 as a mute can ([MISS-70](bug-MISS-70-last-mixer-stops-saving.md)). That includes those of libcuckoo of f00763d, which sends no `Instance-Id`.

**Tests.** `SaveFenceTest.OnlyTheRunsOwnLeaveEndsACaptureThatAnotherMixerCanSave`, `tests/repro/history/leave_skips_capture_check.py`.
