# CHECK-14: the one run of the whole peak failed, and is not traced

[The journal](../peak.md#the-whole-peak) has the run. Its histories and disks were not kept, so three findings could not be examined:

- 4.7 million acknowledged frames were never read, and 131,760 never acknowledged, all on a shard whose load generator failed.
- One mix frame named a seat whose marker was not found within 30 ms.
- 99,103 violations of `seek_position`, which [CHECK-12](bug-CHECK-12-checks-under-starvation.md) also saw on starved mixers.

One run of `reference.toml` with AF_XDP, at 68c175ea and 39% steal time, ended early with 6.2 million violations each of `saved_durable` and `exactly_once`. Its takes were probably
never read either, but its output was not kept.

**A local run ended in the same way, and had lost nothing.** Measured once, at d9124fa9 on 6 busy cores: `reference.toml` with 3 mixers, a seat limit of 2,000, 1,065 rooms that arrive within 2 s, and a mixer killed at 15 s (seed 440201).
The load generator fell 2.2 s behind and gave up, so each of the 673,795 acknowledged frames was reported as "never read", under both `saved_durable` and `exactly_once`.
`tests/load/read_kept_disks.py` then restarted the cluster on the kept disks, without any client. All 531 takes finished, with 712,205 frames: every acknowledged one, none twice, and each with its captured hash.

[CHECK-12](bug-CHECK-12-checks-under-starvation.md#reproduced-with-every-violation-classified) classifies the `seek_position` violations of a second overload. `alignment` passed in both, so its one violation is still unexplained.

**Next.** Run a fifth with its rooms arriving in 12 s, which is the whole peak's rate, and keep the history of each room that has a violation. No test shows this.

No test reproduces what is left, so it is reported with the results of the runs, and has no row in the known issues.
