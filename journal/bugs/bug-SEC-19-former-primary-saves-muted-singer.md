# SEC-19: a primary that was cut off saved a muted or removed singer

**Found by.** An independent tester, privacy.

**Symptom.** A partition of 30 s cut the primary and one singer from everything else. The backend muted or removed that singer through the successor. The take had all 27 s from
after the command, although the app reported them as given up.

**Cause, fix, cost and what remains.** Those of [LOSS-33](bug-LOSS-33-former-primary-saves.md).

**Tests.** `SaveFenceTest`, `tests/repro/history/former_primary_saves_muted_singer.py`.

**Outcome.** Fixed by [capture fences](../capture-fences.md).
