# CHECK-330: CI ran no history checker on real processes (partly fixed)

**Found by.** A review of the recorded runs. The checkers of `tests/load` had found LOSS-136, WRONG-148 and WRONG-150, and were run only by hand.

**Cause.** They judge times and availability too, which a loaded machine violates.

**Fix.** `tests/regression/test_history_check.py` records 25 s of libcuckoo clients and API requests while etcd members, stores, mixers and coordinators are killed, paused and cut off, and reads the takes with a store down.
It requires the checks that no delay can violate: the order of commands and events, saved frames, manifests and revisions. The seed fixes the random numbers, but not the order in which threads draw them, so runs differ.

The checker needed two changes. It counts a singer's declared missed frames as `is_complete` now does, and accepts them only after a suspension of that app.
A new check, that the stored count is at least the saved count, holds even if frames were still unacknowledged at the end.

**Cost.** One test of about a minute.

**What remains.** A run has one to seven takes, so the checks of frames are not required to have cases. The checkers of outages and of the archive, `scripts/run-scenarios` and `scripts/test-deployment` are still not in CI.
