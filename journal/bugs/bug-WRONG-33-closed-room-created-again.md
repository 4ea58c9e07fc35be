# WRONG-33: a repeated creation returned a closed room

**Found by.** An independent tester, API.

**How it showed.** A room was closed while its take waited for a singer. A creation with its `Idempotency-Key` then got
201 and not 409 (`tests/repro/api/closed_room_created_again.py`).

**Cause.** The coordinator took only a deleted record for a closed room. The record stays until the takes have finished.

**Fix.** It also checks `is_closed`.

**Cost.** None.

**Tests.** `AdmissionTest.KeyOfAClosedRoomThatStillSavesIsAConflict`.
