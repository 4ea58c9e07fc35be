# CHECK-14: the one run of the whole peak failed, and is not traced

[The journal](../peak.md#the-whole-peak) has the run. Its histories and disks were not kept, so three findings could not be examined:

- 4.7 million acknowledged frames were never read, and 131,760 never acknowledged, all on a shard whose load generator failed.
- One mix frame named a seat whose marker was not found within 30 ms.
- 99,103 violations of `seek_position`, which [CHECK-12](bug-CHECK-12-checks-under-starvation.md) also saw on starved mixers.

One run of `reference.toml` with AF_XDP, at 68c175ea and 39% steal time, ended early with 6.2 million violations each of `saved_durable` and `exactly_once`. Its takes were probably
never read either, but its output was not kept.

**Next.** Run a fifth with its rooms arriving in 12 s, which is the whole peak's rate, and keep the history of each room that has a violation. No test shows this.

No test reproduces what is left, so it is reported with the results of the runs, and has no row in the known issues.
