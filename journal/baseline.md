# The baseline

Tag `baseline` is commit `70bce18e04ae`, the first version that ran `workloads/steady.toml` end to end
with a valid load. It mixes with stock libopus. Later versions are timed against it with:

```sh
scripts/build
build/release/bin/cuckoo-harness run workloads/steady.toml --output-dir out
```

The load is 534 rooms with 1,956 singers for 30 s, on 12 one-core mixers. All figures are measured, on
a 32-core AMD EPYC virtual machine that ran nothing else, on a shared host.

| | Baseline, first three runs | Baseline, alternating | `04b57a7` (MDCT engine), alternating |
|---|---|---|---|
| Server CPU, us per singer-frame | 124.3, 123.4, 125.0 | 124.5, 114.5, 119.0 | 57.5, 56.1, 56.8 |
| Mixer CPU, s | 312 to 317 | 288 to 313 | 120 to 124 |
| Store, coordinator, etcd CPU, s | 16, 6, 26 | 15, 6, 26 | 14, 6, 24 |
| Lag p99, ms | 210, 154, 161 | 154, 153, 162 | 148, 148, 148 |
| Concealed, % | 0.69 to 0.79 | 0.74 to 0.80 | 0.82 to 0.83 |
| Mix lateness p99, ms | 10.1, 4.4, 7.8 | 6.8, 3.4, 4.0 | 1.4, 1.4, 1.4 |
| Steal time, % | 0.5, 1.3, 11.0 | 1.0, 0.1, 0.3 | 0.2, 0.2, 0.2 |
| Result | failed, failed, invalid | failed, failed, failed | failed, passed, passed |

Every run saved every frame, and alignment stayed within 0.3 ms.

**The baseline does not pass.** It misses `timeliness` in all six runs, and `lag` in one. We had sized
the cluster for 55 us of mixer CPU per singer-frame, and it took about 110, so 163 singers filled 90% of
a core. A profile of the mix thread gave 73% to libopus and 16% to the kernel. One run also shows four
`mix_complete` violations of the kind that the checker of that commit raised falsely for smeared
concealment.

The one failure of `04b57a7` is a single 10 s window of one mixer, with 0.106% of mixes late against a
limit of 0.1%.

etcd is a visible share only because the run is small: an idle three-member cluster uses about a
quarter of a core of that virtual machine.
