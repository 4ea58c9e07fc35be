# WRONG-52: a cut-off machine serves an old room (open)

**Found by.** An independent tester, recorded histories.

**Symptom.** `GET /v1/rooms/{id}` says "playing" after a stop, a removal and a close were acknowledged elsewhere.

**Cause.** The coordinator asks the replaced primary on its own machine, and neither can reach etcd.

**Fix.** None tried.

**Tests.** `tests/repro/history/isolated_machine_serves_old_room.py` fails.
