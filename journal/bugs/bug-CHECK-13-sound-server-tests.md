# CHECK-13: the tests on a real sound server were not in CI (fixed)

Both failed in one of two runs of their whole stage, and were taken out of CI as unreliable. Each failure was a bug of the product. All figures are measured.

## Firefox froze

`firefox_test.js` hung in 8 of 36 runs, with three at a time on three busy cores. **Wrong guesses:** the page's leave, and the driver. The page's main thread answered nothing.

In gdb, that thread waited on a futex below a DOM call, and `GraphRunner`, the audio thread, waited for a mutex. The build has no symbols. The client read `AudioContext.outputLatency`
at each status outside a song, which fits hangs at the start and after the song. We infer that Firefox 153 asks PulseAudio for the latency while it holds a lock that the audio callback needs.

| Page loads | Frozen |
|---|---|
| Reading `outputLatency` | 5 of 6 runs of up to 6 loads |
| Not reading it | 0 of 54 loads |

Firefox on Linux now starts from 40 ms, and the measured latency replaces that. Its own figure had been wrong by -145 to -10 ms. A deadlock cannot be detected without causing it, so the client tests the user agent.

## `cuckoo sing --device` got only underruns

Its buffers were fixed at 10 ms, and its audio thread had normal priority, so on a loaded machine no frame was verified in 120 s.

| Option | Outcome |
|---|---|
| Larger buffers for all | Not built: every singer would pay the lag |
| Real-time priority where it is permitted, and buffers that double at the third underrun in 5 s | Kept. Neither was measured alone |
