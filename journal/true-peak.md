# Limiting the true peak of a mix

## Problem

The limiter held samples under -1 dBFS. The waveform between samples went higher, and Opus's coding noise took a loud mix past full scale.

## Options

| Option | Assessment |
|---|---|
| A lower fixed ceiling for Opus | No bound: the overshoot depends on the signal. It also lowers mixes that need no more headroom. Not built |
| Decode each block, and encode it again with a local dip | A frame's output overlaps the previous one, which is already written, so the first samples of a block cannot be corrected. Not built |
| Decode the whole file, and encode it again at a lower gain | Chosen. It always ends, and a quiet mix pays only the decoding. A loud one is encoded twice, from a 16-bit copy in `TMPDIR` |

The limiter oversamples four times with 32 taps, and skips each step of 120 samples that is too quiet to reach the ceiling.
The test measures every format with FFmpeg's `ebur128`, which shares no code with it.

## ETags

Rendered bytes depend on libopus, whose floating-point output differs between versions and between the CPU paths of one version.
Version strings alone would miss the second, so the ETag also covers the hash of a probe signal that is limited, encoded and decoded once per process.
