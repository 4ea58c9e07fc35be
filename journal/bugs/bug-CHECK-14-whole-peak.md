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

**The harness now reads the takes of such a run itself** ([CHECK-331](bug-CHECK-331-overloaded-run-reads-no-take.md)). Measured, one run each of `reference.toml` with seed 440201, two mixers and a killed one, all on three busy cores:

| Overload | The load generator | Acknowledged frames | Lost or unread |
|---|---|---|---|
| 397 rooms arrive in 12 s; commands take up to 20 s | Kept up | 1,232,610 | 0 |
| 570 rooms, an eighth with the audio path; saves take up to 271 s, and half of the frames are never acknowledged | Stopped for 3 s after five minutes, so it gave up | 760,583 | 0 |
| 631 rooms; saves take 37 s at the median, and no take finishes during the load | Stopped for 3 s after two minutes, so it gave up | 1,710,008 | 0 |

The last two also failed `alignment`, 82,213 and 42,831 times. In the one example of each that was examined, the singer had reduced its bitrate, which destroys markers (CHECK-11).

**Next.** The frames of the whole peak can no longer be examined. Run a fifth with its rooms arriving in 12 s, which is the whole peak's rate, and fetch `violating-rooms/`.

No test reproduces what is left, so it is reported with the results of the runs, and has no row in the known issues.
