# Renditions: loudness and length before the first chunk

## Problem

A link played bare mono voices, whose levels differed by 24 LU within a take and by 17 LU between takes. A finished performance needs
two things that seem to require the whole take first: its loudness, and for a browser's ranges, the file's length. Decoding four singers for 4 minutes
with libopus takes 1.2 s, and the first audio was to come within 300 ms, also for 40 minutes.

All figures are measured with `benchmarks/renditions.py`, on two vCPUs that the cluster and the client shared, on a machine with a load average of about 60.
The voices are one sung recording at four pitches, from -14 to -38 LUFS, over a synthetic backing. [Render once](render-once.md) has the serving side.

## Loudness

| Option | Assessment |
|---|---|
| Measure each stem at the seal | About 0.7 s of CPU for every take (estimated), played or not, and nothing for existing takes. Not built |
| Correct the gain as the rendering goes on | Chunks would depend on their predecessors, so no seek. Not built |
| libebur128 on 48 random windows | A standard error of about 0.5 LU (estimated), and it can miss a singer. Not built |
| CELT's coarse energies of every frame | Their steps of 6 dB do not average out on a steady tone. Not built |
| An estimate everywhere, corrected on excerpts | Chosen. 41 to 72 ms of CPU for three singers |

The estimate decodes one frame in five to its spectrum, with the mixer's decoder, and weights the bins. A song's powers are stored with it. That misses correlation,
the gates and the limiter, so 16 excerpts of 400 ms are mixed in full and measured by libebur128, and their ratio to the estimate corrects it.
Eight copies of one voice, which the estimate misses by 9 dB, end within 0.5 LU (a test).

A take of over 6 minutes is read in 48 cells of 5 s. With three singers whose passages vary at random, FFmpeg measured:

| Take | Passages vary by | LUFS, for a target of -16 |
|---|---|---|
| 4 min, read throughout | ±6 dB | -16.0, -16.3 |
| 20 min, sampled | ±3 dB | -15.6, -16.5 |
| 20 min, sampled | ±6 dB | -15.9, -14.9 |

The voices were within 0.9 LU of each other in all six. The last run misses the target; more cells would cost the 300 ms. [rendition-levels.md](rendition-levels.md) has the later design.

The first version stopped correcting at 1.5 dB, and a heavily limited mix ended at -17.2. It now stops at 0.7 dB and uses the slope of the last step.
Bursts of noise without a voice still end at -18 to -21, because the limiter takes back what is added.

## Live gains

Adding the host's gain to the automatic balance corrects twice: +12 dB for a quiet singer would end 12 dB too loud. Ignoring it loses a deliberate -20 dB.
So only the part that took the voice past the others, or away from them, is applied.

## Breath and noise

A level threshold alone fails: a breath is 12 dB below a voice of -38 LUFS, as is a soft note. Below -6 dB, a frame also needs a pitch.
The first version used the concealment's pitch search, on 5 ms of differentiated signal. It found no voice at all in pink or white noise 17 dB below it, and left that take
at -41 LUFS. The unit test had only rumble, and passed. A correlation of 24 ms, between 100 Hz and 2 kHz, finds the voice in all 12 combinations of three pitches and four noises,
lowers none of its 50 ms blocks above -12 LU, and leaves the pauses 3.1 to 3.8 dB below the stem while the voice gains 22 dB.

## A known length

| Format | How |
|---|---|
| WAV, Opus | Constant sizes. An Opus chunk starts with a packet without prediction |
| MP3 | Constant frames without the bit reservoir |
| AAC | No encoder in Debian has constant frames, and plain MP4 lists every size first. So fragments, padded by 6.7%, and one that overflows is encoded again at a lower rate |
| FLAC | None. Verbatim frames would be as large as WAV |

Each chunk has its own encoder, with four frames of context on each side. FFmpeg 5.1 ignores the edit list of a fragmented MP4, with or without a duration, and played 21 ms late.
So the priming packet is left out. Chromium opens and seeks all five formats. Safari was not available.

| AAC encoder | CPU for 4 min | Note |
|---|---|---|
| libavcodec, default | 4.8 to 5.2 s | |
| vo-aacenc | 3.9 s | Its strict rate would need less padding. Unmaintained |
| libavcodec, `aac_coder=fast` | 2.2 s | Chosen, through `dlopen`, for [the same reason](audio-files.md) as the decoder's own process. Nobody listened |

## True peak

The mix is limited to -3 dBTP, and I guessed that 2 dB would cover the coding noise. It does for voices (0.2 dB). Limited drums reached -0.6 dBTP in AAC and -0.7 in Opus.
So a chunk above -5 dBFS is decoded, and encoded again with a dip at each overshoot. Opus still reached -0.7, in the frame where two chunks overlap, which neither encoder can decode.
Both now lower that frame alike if it is loud. The worst of 13 signals in three formats is then -1.2 dBTP.

## Time

Milliseconds to the first 64 KiB, one run each. The object store is a directory.

| Take | Cold, on the stores | Cold, only in the archive | Kept |
|---|---|---|---|
| 4 min: m4a, mp3, opus, flac, wav | 177, 145, 142, 129, 97 | 242, 153, 204, 148, 211 | 3 to 6 |
| 40 min: m4a, m4a, opus | 279, 260, 250 | **611, 589, 669** | 3 to 4 |

The archived long take misses 300 ms. Its sample touches every part of every stem, and a part is read and verified whole: 77 MB for 8 MB of frames.
Parsing was the largest item of the profile, and now allocates nothing per frame, which gave 503, 517 and 494 ms in a later run. Hashes per range of a part, or levels stored when a long take is archived, would remove the cause.

CPU seconds for four singers and 4 minutes, in three alternating runs. Ours is the whole coordinator's, with the analysis, the HTTP response and the write to the object store, but not the stores' reads.
FFmpeg decodes the same stems and backing, mixes at fixed gains, limits and encodes at the same bitrate. It does not measure loudness.

| Format | Ours | FFmpeg's defaults | Ratio of medians | FFmpeg with our encoder options | Ratio |
|---|---|---|---|---|---|
| m4a | 3.56-3.59 | 8.94-9.75 | 0.39 | 4.66-5.71 | 0.74 |
| mp3 | 3.00-3.05 | 6.26-7.52 | 0.44 | 4.04-4.40 | 0.74 |
| opus | 2.49-2.58 | 5.13-5.83 | 0.47 | 3.56-4.66 | 0.64 |
| flac | 1.28-1.39 | 2.71-2.84 | 0.46 | 2.66-2.86 | 0.46 |
| wav | 0.93-1.01 | 2.36-2.80 | 0.39 | 2.40-2.92 | 0.35 |

So for the lossy formats, much of the gain is from faster encoder settings. The check of the true peak added about 0.4 s to MP3, 0.7 s to Opus, and nothing measurable to AAC.
