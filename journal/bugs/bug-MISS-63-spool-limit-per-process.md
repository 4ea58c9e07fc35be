# MISS-63: each process had its own 128 MiB of a shared spool

**Found by.** A lead from reading; confirmed by a developer, clients

**Symptom.** An offline upload held a full spool while another process sang offline. After 25 s the directory was 108 kB above its limit.

**Cause.** A process counted only the files that it had recovered or written.

**Fix.** While it writes, each process measures the other subdirectories once a second, on its disk thread, and adds them to its own count.

**Cost.** One directory listing a second, a `stat` per file of the other processes, and two clock readings per recorded frame on the client's network
thread (not measured). Frames past the shared limit wait in memory. The figure can be a second old, so two processes that both write a backlog
can exceed the limit by about 1 MiB each. Another process's copy in shared memory is not counted.

**Tests.** `SpoolTest.TheLimitIncludesTheFilesOfOtherApps`, `ThreadedSpoolDirectoryTest.MeasuresOnlyTheFilesOfOtherApps`,
`tests/repro/client/shared_spool_exceeds_limit.py`.

**Still open.** `ThreadedSpoolDirectoryTest.TwoAppsShouldStayWithinTheSharedLimit` is the expected failure for an outdated figure.
