# HANG-470: standbys that are short of CPU leave a room on a primary without etcd

**Found by.** A tester, on real processes. Earlier releases have it too.

**Symptom.** Both standbys lose a quarter of their time, and the primary is cut off from etcd. Every command fails for as long as that lasts.

**Cause.** A standby that is short of CPU advertised the same rank as a primary without etcd, so no member streamed to it.

**Fix.** While a command waits for such a primary, the standby's stalls do not lower its rank, and it tells the members at once. An overload or a lack of seats still does.
The first attempt decided that in the control thread. A quiet room skips its rounds for up to 4 s, so commands still took 5 to 7 s. The mix thread now decides.

**Cost.** Such a room moves to a mixer whose stalls conceal some of its audio.

**Test.** `SlowFullMixersTest.CommandsLeaveAPrimaryWithoutEtcdForStandbysThatStall`. On real processes the seek took 0.72 s (one run).
