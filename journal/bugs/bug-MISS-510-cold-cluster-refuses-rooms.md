# MISS-510: a large cluster that has just started refuses rooms in a burst (open)

**Found by.** [The run of the whole peak](../peak-timeline.md#the-whole-peak-run-w).

**How it showed.** 106 of 41,000 rooms were refused with 2% of the seats taken, all of them sent in the first 5 s, when 1,200 rooms arrived a second. Admission's p99 was 589 ms. A fifth of the cluster refused none at the same rate.

**Cause, from the counters.** No node had its connections yet. The coordinators opened 6,500 a second and the mixers 4,800, and a handshake cost each side about 2 ms with that host's OpenSSL settings. A mixer's control thread shares one core with its mix thread.
Coordinators used to connect to every mixer when they started, and closed those connections after 60 idle seconds. Since only the indexers poll the mixers ([HANG-294](../retry-budgets.md)), the others connect at their first call, so that fix has probably caused part of this.

**Not tried.** Connecting ahead at a low rate, which is work per pair of nodes, and resuming TLS sessions. It has no test: the simulator's connections are free.
