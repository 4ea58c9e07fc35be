# CHECK-12: `mix_complete` and `seek_position` fail on starved mixers

**Found by.** Capacity runs on real processes (measured, one run each).

| Run | Violations |
|---|---|
| Two runs with writer threads on a shared machine, one at 35% steal time, while mixers refused rooms | 2 and 4 of `mix_complete`: one frame that reached the mixer 3.5 ms before its deadline, by the harness's estimate |
| 4697f9e3, `worst-case.toml` at 700 seats, and at 900 with AF_XDP; calibrated limits were about 530 and 700 | 10,230 and 238 of `mix_complete` |
| 4697f9e3, `reference.toml` at 830 seats | 485 of `mix_complete`, and 3,014 of `seek_position`, with commands that arrived 4.6 s after they took effect |

The saturated runs with sockets also failed `all_saved`, and so did one invalid run of `reference.toml` at 810 seats on later code. Their output was not kept, so it is not known whether frames were only saved late.

**Guesses, not tested.** The harness takes a packet's arrival from its send time, which a stalled sender makes wrong. A saturated mixer's socket buffer drops packets that count as arrived.
A client that hears of a seek late sings on at the old position, which `CUCKOO_EVENT_LATE_COMMAND` reports.

**Next.** Repeat the third run with taps and keep its history. No test shows this bug.
