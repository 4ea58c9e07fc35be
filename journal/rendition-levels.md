# The loudness and the first audio of long or uneven takes

## Problem

[The first design](renditions.md) missed two requirements. A take of over 6 minutes got its levels from a sample, and ended up to 1.1 LU from the target.
The same sample read every part of an archived take whole, so a cold 40-minute take started after 0.5 s.

## Levels of a long take

| Option | Assessment |
|---|---|
| More or smaller cells | Lowers the error but cannot bound it, and can still miss a singer. Each cell costs a quorum read per singer. Not built |
| Levels stored when a take is sealed or archived | About 0.7 s of CPU for each 40-minute take (estimated), played or not, while the archive already misses its CPU goal. A take that is played at once, or has no object store, would wait for the scan. Not built |
| Normalize each section of 4 minutes by itself | Flattens the dynamics between sections. Not built |
| **The sample mixes the ends, and a scan of all frames the middle** | Chosen |

The first and last 20 s keep the sample's plan, and a crossfade of 5 s leads to the other. The end is included because a player reads it to learn the duration of an Ogg file.
Chromium started all five formats from a server that withheld all but the first and the last 15 s.
The bytes still depend only on the take and the mix, so chunks stay independent. The scan is one long task, which the background rendering starts at its fourth chunk.
The sample shrank from 48 cells to 32, plus four at each end.

The costs: the first seek into a cold long take waits for the scan, the take's frames are read twice, and the description's automatic gains are those of the ends.

## The gate

The trials below found a second cause, also in short takes. Three synthetic voices sing passages of 2 to 20 s at random levels; libebur128 measured the mix (measured, target -16).

| Take | Estimate | Range of LUFS | Over 1 LU off |
|---|---|---|---|
| 1 min, ±12 dB, all voices together | Before | -17.9 to -15.8 | 7 of 80 |
| | With the rests | -17.0 to -15.8 | 0 of 80 |
| | With the rests and the power classes | -16.7 to -15.7 | 0 of 80 |
| 4 min, the same | Before | -17.6 to -15.9 | 1 of 24 |
| | With the power classes | -17.6 to -15.9 | 1 of 24 |
| | With the rests | -16.4 to -15.8 | 0 of 32 |
| | With both | -16.3 to -15.8 | 0 of 32 |
| 10 min, the same | The sample of 40 cells throughout | -17.2 to -15.0 | 1 of 5 |
| | The scan for the middle | -16.3 to -16.0 | 0 of 5 |
| | The scan, the rests and the classes | -16.2 to -15.9 | 0 of 5 |
| 20 min, ±6 dB, each voice by itself | The sample; the scan | -16.3 to -15.6; -16.0 to -15.9 | 0 of 3 |

My first guess was the limiter, which lowers loud blocks and with them the relative gate. Correcting four classes of blocks separately models that, and did not move the worst case.
A histogram of the blocks showed the cause. The estimate counted whatever is not a phrase as silence, but BS.1770 counts every block above -70 LUFS in the mean that sets the relative gate.
So the real gate was 2 dB lower, and let quiet passages in. One loud and one quiet phrase before 30 s of room noise ended at -18.4, which is now a test.

The loudness remains an estimate. Gated loudness jumps where many blocks lie at the gate, so no figure here is a bound.

## Bursts without a voice

That result is correct. Bursts of 10 ms, four a second, end at -18.7 LUFS with a true peak of -2.9 dBTP, and 20 dB more gain changes the loudness by less than 0.5 LU (a test).
Only clipping or a higher peak could raise them. A stem of quiet noise is not raised by design.

## Ranged reads of the archive

| Option | Assessment |
|---|---|
| Search the Ogg pages, and trust their CRCs | No new object, but several requests per read, and a valid part under another part's name would pass. Not built |
| Offsets in the member's document or in the part | The repair of a damaged copy must write the same bytes again, which a copy from before the change would prevent. Not built |
| **An optional index beside each part** | Chosen. 11 bytes per second of a stem, and one PUT per part, only for stems of five minutes or more |

A read of up to 1,600 frames gets only its blocks, and checks an XXH3 of each. Longer reads are sequential, and still get and cache the whole part, as does a read whose index is missing or corrupt.
A sample of four singers is now about 170 GETs of 50 KB instead of 32 of 2.4 MB, beside a LIST for each read, four at a time (computed).
That suits a directory or a nearby server. At 20 ms a request it would take about 1.5 s (extrapolated), so S3 itself would miss 300 ms with either design.

The plan of a cold, archived take of four singers and 40 minutes, in three alternating runs with the smaller sample and the ranged reads together (measured).
The machine had a load average of 110 and about 50% steal time, and the workers ran at normal priority, so only the bytes and the ratios carry over.

| | MB read | Coordinator's CPU, s | Time, s |
|---|---|---|---|
| Before | 77.6 | 0.70, 0.81, 0.86 | 0.99, 1.43, 1.30 |
| After | 7.6 | 0.39, 0.45, 0.54 | 0.40, 0.73, 0.82 |

## Ranges of a cold FLAC

`bytes=0-`, which Chromium sends, already got 200 and a stream. A range with an end now gets `Content-Range: bytes A-B/*` once its last byte is rendered.
`bytes=N-` still waits: a shorter range would make `curl -C` stop early. So does `bytes=0-1`, with which Safari asks for the length; Safari was not available to try `/*` on.
