# MISS-511: when all rooms of the peak stop, commands are slow (open)

**Found by.** [The run of the whole peak](../peak-timeline.md#the-whole-peak-run-w), in which 2,000 rooms stop and close a second for 20 s while etcd lacks a member.

**How it showed.** The run's command p99 was 1,329 ms. About 150 stops and closes on five machines got 429, and succeeded when they were repeated. A fifth of the peak, with the same rate for 4 s, passes.

**Cause, from the counters.** etcd's transactions had a p99 of up to 2.5 s, with 4.7 of its 16 cores running.

- One of the two members took nearly all calls, and sent up to 55 MB/s against the other's 5. Nodes that start together choose the same member, and never spread out.
- Its `Range` calls rose from 500 to 9,000 a second as commits slowed. Each poll of a room's takes reads the room's record once, and again while a take is sealing.
- The other member got up to 86 new watches a second, which is not traced.

**Since then,** stops and closes bypass the mixer's window of requests, which caused the 429s. The peak was not run again.

**Not tried.** Spreading the nodes over the members, and answering a list of takes from one read. It has no test at this size. [The wave of 10,000 stops](../waves.md) is its smaller form.
