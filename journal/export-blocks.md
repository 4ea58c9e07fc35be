# Export renders independent blocks

## Problem

A browser seeks with byte ranges, and two ranges of one file can reach different coordinators. An
Opus decoder and an ordinary limiter both carry state from the start of the file, so a range rendered
by itself differs from the same range of the whole file. The goal of four minutes of four singers in
under 1 s also rules out one thread: it is 48,000 decodes at 20-28 us each.

## Options

Figures are for that take. Only the last option was built, but its single-core and whole-file paths
give the cost of the others.

| Option | A seek | Export | Drawback |
|---|---|---|---|
| One pass from the start | Up to a whole decode, 2.3-2.5 s (measured on one core) | The same | Too slow for both |
| Render once into a file | First request 3.5 s (measured once, Ogg mix), then a file read | The same | The delay repeats on each coordinator |
| Start a decoder shortly before any requested byte | About 50 frames per singer (extrapolated) | | Bytes depend on where the range starts, so a resumed download is not the same file |
| Fixed 5 s blocks, each from a new decoder after 20 frames of pre-roll | 0.16-0.25 s (measured) | 0.69-0.76 s on 8 cores (measured) | 8% more decodes |

The blocks define the file, so every range is exact. The frame after a block boundary matches a
continuous decode to better than 75 dB (a unit test). The limiter has a finite memory, 1 s back and
20 ms ahead, for the same reason; the live limiter's recursive gain could not be reused.

Rendered blocks are now [shared by all readers](render-once.md). FLAC and Ogg keep the second option, because an HTTP range needs the total size first.

## What did not go as expected

- Eight cores give 3.3 times one core's speed. libopus is 68% of the profile and the kernel 19%;
  start-up, fetching frames and writing the mix do not spread over all threads. On two cores the
  goal is missed (1.32-1.38 s). Export is not on the live path, so it stays this simple.
- Stored frames need no pre-skip, but `opusinfo` warns about a small one. Stems start with a silent
  packet and a pre-skip of 960.
- Decoded silence is 2e-34, not 0. Peaks are rounded to four decimals, which also shortens the JSON.
