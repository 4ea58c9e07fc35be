# CHECK-331: the harness gave up on an overloaded run without reading its takes

**Found by.** A review of the recorded runs ([CHECK-14](bug-CHECK-14-whole-peak.md)).

**Symptom.** Once a thread of the load generator was 2 s behind, the run ended as invalid. Every acknowledged frame counted as a violation, "never read", so a real loss looked the same. The disks were then deleted.

**Cause.** The clients' threads also closed the rooms and read the takes, and they stop for good when they give up.

**Fix.**

- The control thread, which has no clients, waits for the faults to end, closes the rooms, and reads each take once it has finished. It starts to read after 30 s, the time that a last upload has to reach a revision.
  A frame that such a take lacks fails the run, although it is invalid.
- The report counts the saved frames of unread takes as `frames_unread`, and the terminal says that their loss is not ruled out. Such a run keeps its disks, as does one that violates `saved_durable`.
- Each room with a violation gets its own history file, which is small enough to fetch from a large run.

**Cost.** A run that gives up takes at least 30 s longer. A failed run writes its violating rooms twice.

**Tests.** `test_takes_are_read_after_the_load_generator_gave_up` stops the harness for 3 s; with ab3e1213, it reads none of 982 saved frames. `Report.CountsUnreadFramesAndKeepsTheHistoryOfTheirRoom`.
Giving up on several hosts, and keeping the disks, have no test.
