# WRONG-29: an upload at launch left the next take incomplete

**Found by.** Independent tester, clients

**Symptom.** A killed app was relaunched and uploaded its spool. A song began before it joined, and that take never
became complete.

**Cause.** An empty list of owed takes removed the killed run's log, although the run still had its seat.

**Fix.** The coordinator reads the seat before it lists the takes, and returns `has_seat`. The log stays until that is
false. A running client asks every 2 s.

**Cost.** A new response field, and one more etcd read per listing. A file without frames can remain after a successful
upload.

**Tests.** `OutageTest.UploadAtLaunchKeepsTheLogOfAKilledRunThatHasItsSeat`, `tests/repro/client/upload_at_launch.py`.

**Rejected and remaining.** Returning `CUCKOO_UNAVAILABLE` meanwhile would hold the guide's loop at launch for 60 s.
