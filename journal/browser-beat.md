# Keeping a browser's voice on the beat

## Problem

A browser's round trip differs at each page load and changes at an underrun. Three detectors of underruns still left 1 of 20 page loads verified and 11 ms off ([measured](browser-build.md)).
Nothing realigned a voice, and nothing kept two speakers from howling.

## What "verified" means

| Option | |
|---|---|
| Wait for the browser's next report before declaring | A browser that reports nothing still gives a wrong answer (not built) |
| Reopen the streams after an underrun | Needs the report too, and the new latency is again unknown (not built) |
| Trust everything between two equal measurements | Two opposite shifts within a silence would pass (not built) |
| A constant, faint probe | Audible, or buried under the voice (not built) |
| Measure from the output itself in every window, and list the frames between matching windows | Chosen. With headphones nothing is verified, which is the truth |

A single "unverified from" position would be 0 for every song that begins with silence, so the declaration lists ranges.

The measurement is GCC-PHAT at 12 kHz, over windows of 256 ms and lags of up to 1 s, in the session's Worker. Three consecutive windows must agree within 0.5 ms.
`calibrate()` uses the same code on noise, in place of three chirps in 3.3 s.

**A wrong guess:** that a peak of 6 times the RMS, three times in a row, cannot be chance. With an oscillator as the microphone it was found at 1,002 ms in every window:
both signals share one complex FFT, and whitening raised their common rounding error. Whitening now stops 43 dB below the mean.

## Howling

Each client estimates its leak at the frequency where it is largest, and turns the other voices down until leak x voices' gain x the sum of the others' gains is 0.5.
That bounds every row of the room's gain matrix, and leaves the microphone's signal alone. Gating the microphone would damage stems, and would keep people from singing together (not built).

**A wrong guess:** that the lag is always found before a howl is established. With 8 simulated members at a leak of 0 dB, the room saturated in 0.5 s, and some members never found a lag in the periodic signal.
An input above -10 dBFS that is coherent with the output now counts as a leak without a lag, and that room falls below -55 dBFS (simulated).

## Measured

[docs/browser.md](../docs/browser.md#figures) has the figures and the benchmarks. With its reports of underruns removed, the previous client called 79 frames verified that were off the beat, in the new test.

**A wrong guess:** that pausing the page's process is enough to shift the voice, as it had before. It shifted it in few page loads, and the first benchmark therefore showed almost nothing.
Pausing the audio process shifted it in 37 of 40, mostly by 60 to 95 ms.

Firefox took up to 3.6 s to return to the beat, on an overloaded machine. Presumably it removes a backlog by resampling, so that windows do not agree; that was not confirmed.

| Tried | Result |
|---|---|
| Chromium's echo cancellation, 8 page loads (`echo_cancellation_benchmark.js`, a sawtooth with vibrato as the voice) | The voice arrived -9 to +14 ms later than without it, differently at each load, while the browser reported -11 ms. It fell by 12 to 49 dB under a backing track. No calibration succeeded. Not offered |
| `latencyHint: 0`, three runs | Round trips of 53 to 85 ms and lags of 98, 120 and 175 ms, against 101 to 122 ms. Not used |

## On a busy machine

Measured in headless browsers on loopback, with 4 cores of a busy 32-core machine, which causes underruns of its own.

`beat`: the microphone hears a backing track of noise through PulseAudio. Each page load calibrates, sings for 8 s, and has its page and then its audio process paused for 100 ms. The load average was 50 to 95.

| | Chromium, 48 kHz | Chromium, 44.1 kHz | Firefox, 48 kHz |
|---|---|---|---|
| Page loads in which `calibrate()` succeeded | 20 of 20 | 20 of 20 | 4 of 5 |
| Error of the browser's own latency | -16 to +24 ms | -29 to +25 ms | Not used |
| Largest offset of a verified frame | 0.1 ms or less | 0.1 ms | 5.6 ms |
| Verified frames | 67% | 63% | 33% |
| Shifts of over 10 ms; of these, before any pause | 31; in 3 loads | 34; in 4 loads | 8; in 5 loads |
| Time off the beat per shift: median, longest | 0.8 s, 1.6 s | 0.8 s, 1.2 s | 1.1 s, **3.6 s** |

`lag`: two members, each on its own PulseAudio loop, in three alternating runs. The load average was 33 to 45.

| | Chromium | `cuckoo sing --device` |
|---|---|---|
| Median lag from microphone to speaker | 101, 121, 122 ms | 104, 65, 109 ms |
| A device's round trip at the start | 53 to 64 ms | 15 to 35 ms, which underruns then changed |
| Longest gap in the heard voice when the primary is killed | 40, 60, 60 ms | 40, 60, 60 ms |
| CPU of three mixers and their relays, in percent of a core; 5.9 to 6.5 without a member | 8.9, 8.2, 8.0 | 5.6, 5.7, 5.8 |

Where the native device had few underruns, the browser's lag was 56 ms longer, mostly in Chromium's audio buffers.

On an idle machine, pausing the page shifted Chromium in none of 40 page loads and Firefox in all 5. Pausing the audio process shifted all 45, by 63 to 85 ms except for one of 21 ms.
A further idle run of `lag` kept only the output of its first pair: 106 and 47 ms.

## Figures of 0.2.0 in full

Measured in headless browsers on loopback, at 4a6f7788 on 32 otherwise idle vCPUs. Run a benchmark with `scripts/test-browser benchmarks/browser/NAME_benchmark.js`.

`beat`: the microphone hears a backing track of noise through PulseAudio. Each page load calibrates, sings for 8 s, and has its page and then its audio process paused for 100 ms. The three columns ran concurrently.

| | Chromium, 48 kHz | Chromium, 44.1 kHz | Firefox, 48 kHz |
|---|---|---|---|
| Page loads in which `calibrate()` succeeded | 20 of 20 | 20 of 20 | 5 of 5 |
| Page loads within 10 ms of the beat until the first pause | 20 of 20 | 20 of 20 | 5 of 5 |
| Error of the browser's own latency | 0 to +14 ms | -2 to +17 ms | Not used |
| Largest offset of a verified frame | 0.1 ms or less | 0.2 ms | 1.7 ms |
| Verified frames | 78% | 75% | 55% |
| Shifts of over 10 ms, each after a pause | 20 | 20 | 10 |
| Time off the beat per shift: median, longest | 0.74 s, 0.94 s | 0.76 s, 0.94 s | 0.78 s, 0.92 s |

A busy machine causes underruns of its own. [At a load average of 50 to 95](browser-beat.md#on-a-busy-machine), 7 of 40 page loads in Chromium and all 5 in Firefox shifted before any pause,
a shift lasted up to 1.6 s and **3.6 s** respectively, and one calibration failed in Firefox.

`lag`: two members, each on its own PulseAudio loop, in three alternating runs.

| | Chromium | `cuckoo sing --device` |
|---|---|---|
| Median lag from microphone to speaker | 107, 96, 101 ms | 49, 49, 50 ms |
| A device's round trip at the start | 53 or 64 ms | Not recorded |
| Longest gap in the heard voice when the primary is killed | 60, 40, 40 ms | 60, 60, 60 ms |
| CPU of three mixers and their relays, in percent of a core; 8.5 to 11.5 without a member | 12.4, 12.3, 13.8 | 9.6, 8.6, 9.4 |

The browser's lag was 47 to 58 ms longer, and 59 ms in one more pair of runs. That is mostly in Chromium's audio buffers, and misses the goal of 15 ms.

| Other figures, at a load average of 50 to 100 | |
|---|---|
| The package's download | 593 kB with gzip, of which `cuckoo.wasm` is 571 kB (467 kB with Brotli, 1.45 MB uncompressed) |
| The room page's download, without the song | 548 kB; coordinators serve the package with Brotli |
| From opening a tab to a connected member | 0.9 to 1.9 s (40 page loads) |
| From blocking UDP to WebSocket | 1.1 and 1.2 s |
| From the end of a total outage of 10 s, and of 30 s, to an answer from the mixer | 1.1 and 1.5 s, over WebSocket; WebTransport was back after 11 and 40 s |
| The relay's time per mix, by `browser_relay_benchmark 200`, three runs | WebTransport 33 to 37 us, `wss` 37 to 40 us; a native tunnel 36 us |

A browser's seat thus is priced at about 2.4 native ones.
