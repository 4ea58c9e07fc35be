# SEC-11: a closed room gave a seat to a new user

**Found by.** Independent tester, guards

**Symptom.** A first join that set `is_resumption` got a seat in a closed room.

**Cause.** Only joins without that flag were compared with `is_closed`, and the flag was trusted.

**Fix.** A closed room admits only a run that its record lists as timed out.

**Cost.** None.

**Tests.** `InstanceTest.ClosedRoomAdmitsOnlyAnInstanceThatTimedOut`,
`tests/repro/privacy/closed_room_admits_new_user.py`.
