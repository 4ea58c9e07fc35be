# CHECK-327: no seed used the commit relay, merger or batcher (fixed, but for long delays)

**Found by.** A review of the journal, and the tester of MISS-296.

**Symptom.** Simulated nodes wrote each transaction directly, read without a barrier, and knew no node count. A slow disk delayed only commits. No seed could have found HANG-295 or MISS-296.

**Fix.** The batcher takes a sender, so the nodes of a simulated cluster run it, with the read coalescer, the read barrier and the relaying store. Odd seeds relay every write. A slow disk delays each read by 0.5 to 2 commits;
on a real etcd the median read took 0.2 to 0.5 commits with syncs of 20 ms, and 1.2 to 1.8 with syncs of 100 ms. A simulated member now fails its waiting reads at a change of leader, and resets the calls of its killed predecessor, as etcd and TCP do.

**What it found.** Three causes of late commands, which are in [the design](../etcd-path.md#what-failed), and a relay that failed young writes with an old one of the same batch.

**What remains.** Reads are delayed only for commit delays of up to 400 ms, the promised range. With reads delayed at any length, 12 of the 134 regression workloads missed the limits that they state, which assume quick reads ([MISS-36](bug-MISS-36-commands-with-slow-etcd.md)).
On real processes, `slow_disk` still delays only commits.
