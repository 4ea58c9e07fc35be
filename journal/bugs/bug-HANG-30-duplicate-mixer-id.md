# HANG-30: a second mixer with the same id stranded the first one's empty rooms

**Found by.** An independent tester, operator.

**How it showed.** A mixer's replacement started before the old process stopped. The old one's empty rooms then accepted
no join or command (`tests/repro/operator/replaced_mixer_keeps_idle_rooms.py`).

**Cause.** Coordinators find a primary by node id, and so reached the new process. The standbys still heard the old one,
so none took over.

**Fix.** A mixer drains once another process has held its id for 8 s, two lease periods. The delay keeps the late
registration of a dead predecessor from draining a healthy mixer.

**Cost.** Those rooms take no request for about 10 s. If the duplicate was a mistake, the first mixer needs a restart to
end its drain.

**Tests.** Both `DuplicateIdTest` cases.
