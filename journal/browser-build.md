# The client in WebAssembly

## Problem

A browser must run the same client as an app, with audio that no page can stall, a spool that outlives the tab, and a build that a fresh clone can afford.

## Build

The project's own CMake modules compile under Emscripten 4.0.9. The core needed pointers in place of `string_view` iterators, and nettle and `getentropy` in place of OpenSSL.
opus, nettle and protobuf come from the sources of the installed Debian packages, so the system's `protoc` matches. They and the toolchain are cached outside the checkout.

| Step, niced on a machine with a load average of 30 to 100 | Time |
|---|---|
| The three libraries, once per machine | 119 s |
| The core with an empty compiler cache, and Emscripten's system libraries | 222 s |
| A fresh clone with warm caches | 20 s, on 4 cores and not niced |

| `cuckoo.wasm` with gzip | kB |
|---|---|
| `-Os` | 636 |
| `wasm-opt -Oz`, also with `--converge` | 636 to 637 |
| The core with `-Oz` | 605 |
| And `-flto` | 596 |
| And protobuf with both, but the audio thread's modules with `-Os` (chosen) | 568 |

Emscripten's generated JavaScript assumes that the page's thread owns the module, and bundlers must cope with its workers. The module needs only a few system calls,
so it is linked bare, and `wasm_instance.js` provides them. The worklet instantiates the same module on the same memory, with its own stack.

| Option | |
|---|---|
| Shared memory, as between the native threads | Chosen. `AudioPath` is unchanged, but the page must be cross-origin isolated |
| Two memories and a `MessagePort` | Needs no isolation, but a second, serialized form of `AudioPath::exchange_with` (not built) |

The worklet wakes the session through a `MessagePort`, because not every browser has `Atomics.waitAsync`. The spool has a Worker of its own, because a sync blocks.

## Where a closed tab's capture ended

A native spool knows this from files that survive a kill but not a power loss. A browser has no such storage: after a power loss, its files look like those of an earlier kill.

| Option | |
|---|---|
| Keep the volatile files in the file system too | After a power loss, a take would call itself complete without its last 400 ms |
| Sync each frame | 50 syncs a second |
| Write the final checkpoint at `pagehide`, and treat a crash as a power loss | Chosen. The page spins until the Workers are done, because they end with it |

## Knowing the latency

The backing track was looped to the microphone through a PulseAudio null sink, on the loaded machine. Each page load calibrated, and sang 6 s.

| Detection | Loads | Verified and on the beat | Verified but off | Unverified |
|---|---|---|---|---|
| Output underruns and stalls of the audio thread, 48 and 44.1 kHz | 20 | 15 | 1, by 21.3 ms throughout | 4, off by 8 to 35 ms; one was marked 2 s too late |
| Also zeros in the input and frames that the track dropped, 48 kHz, with a noise floor | 20 | 16 | 1, by 10.7 ms at the last click | 3, off by 11 to 49 ms |

The browser's own figure differed from the calibration by up to 88 ms under this load. The first row's miss was presumably on the input side, where Chromium inserts zeros; that was not confirmed.
The second row's miss was in the take's last second, probably because Chromium updates its count of underruns only once a second. [Measuring all the time](browser-beat.md) replaced this.

playwright-core 1.55.1 makes `audioWorklet.addModule` hang for ever, which looked like a deadlock of the client. 1.56 does not.
