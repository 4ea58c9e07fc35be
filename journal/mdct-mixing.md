# Mixing in the MDCT domain

## Problem

libopus costs about 60 us per member-frame here, and 1,000 singers per core leave about 7. All frames
of a room share one grid, so their CELT coefficients can be summed directly. That needs our own parser
and encoder. Speed work is in [celt-vectorization.md](celt-vectorization.md), and current figures are
in docs/mixing.md. Figures below are measured with the two `mix_*` benchmarks.

## Decisions

**Independent packets.** Energy prediction ties a packet to the previous one, which breaks at every
switch between forwarding, sharing and encoding, and at a failover. Always coding intra removes all of
those cases. The libopus engine has the same hazard, and starts with three intra frames.

**Long blocks only.** Short-block input is converted with a transform that is local to the frame. The
output equals libopus at complexity 0 in this respect, which is the gate for onsets.

**The pitch post-filter was not the obstacle we expected.** The filter needs samples, and a frame's last
120 are aliased until the next frame arrives. But it is linear, and its parameters for that overlap
are already known, so folding cancels the unknown half whenever the period exceeds the overlap. Such
frames match libopus to 130 dB. For shorter periods we first took the unknown half as zero. Predicting
it from the period raised the match for a 1 kHz tone with noise bursts from 27 to 39 dB, in a step
that also fixed the codebook cost below. Senders with libopus's default prediction thus stay aligned.

**Concealment decodes the previous packet again.** Keeping every spectrum would write 3.2 kB per frame
and force duets to decode. A lost frame instead costs one decode, two transforms and a pitch search
over the 840 samples that one frame determines. At 30% loss a room of eight costs 10% more, so loss
cannot break admission.

**The limiter needs a transform only when loud.** The sum of all amplitudes bounds the peak. Above the
ceiling, one inverse transform measures it: 6% more at full scale.

**Skipping work gives no capacity.** Forwarding makes a duet cost 0.5 us instead of 6, and gains 2.7 dB.
But one gain change or one listener brings the full cost back, so all seats have one price. The silence
threshold began at -84 dBFS and cut the recording's room tone (band level error 1.21 dB, against 0.46
at -102 dBFS).

**The fallback budget is per thread, then per room.** One libopus decode costs as much as a whole room of
four, so a guaranteed decoder per room would double the price. Sixteen per thread fit in the slack.

## Tuning the encoder

[mix-quality.md](mix-quality.md) replaced the rules in this section and the next.

Rooms of four, in dB against libopus (SNR against complexity 5, bands against 0):

| Allocation | SNR | Worst band | A synthetic tonal voice, encoder alone |
|---|---|---|---|
| No boosts, trim 5 | +0.93 | 0.0 | -2.3 |
| No boosts, trim 4 | +0.48 | -0.3 | -3.8 |
| Up to two boost steps on peaks | +1.64 | -0.8 | within 0.5 |
| One step on peaks | +1.38 | -0.5 | within 0.5 |
| One step; trim 3 and no boosts in sibilants (chosen) | +1.49 | +0.1 | within 0.5 |

Some of the advantage is probably not coding noise: libopus's encoder applies a DC filter, whose phase
shift counts as error, and the lowest band shows the largest gain.

The per-band gate first required every one of 21 bands to be no worse. Four of the 14 cases miss that,
by 0.1 dB without loss and up to 0.3 dB with it. The gate was loosened to the mean over bands, and later
restored.

There is only one real recording, and it was also used for tuning. Played 2.2 times faster, as a
stand-in for a high voice, it gives SNR -0.2 to +1.5 dB, onsets -0.1 to +2.2 dB (a miss with loss), and
up to 1.3 dB less in single bands.

## A rejected attempt at the per-band gate

The misses are in the top band, which the encoder usually replaces by noise, and from 0.6 to 3.2 kHz
with loss, where the concealment's level decides the error. Margins are in dB, mostly on four cases each.

| Change | Result |
|---|---|
| Code a band from 2, 3, 3.1 or 3.2-3.75 eighths per bin (now 4) | Worst band without loss -0.14, -0.11, +0.01, -0.09 |
| Trim 2 in sibilants; a lower sibilant threshold | Top band unchanged; down to -0.25 together with 3 eighths |
| Boosts within 3 dB of the peak, or on two bands only | Middle bands gain 0.1; top band unchanged |
| Code the top band from 3 eighths when within 6, 7 or 9 dB of the band below | -0.03, +0.04, -0.01 without loss |
| Concealment decay of at most 0.7, 0.65, 0.6 or 0.5 per frame (now 0.8) | -0.05 at 0.7; the level error gate fails at all four |
| Another decay for the first frame, a higher minimum, or decay by pitch correlation or voicing | Each fails a case |
| Concealment gain of 0.75 to 0.9 from 0.6 to 3.2 kHz | Each fails a case, by up to 0.1 |
| The 3 dB and 7 dB rules, decay 0.75, and gain 0.8 from 1.2 to 3.2 kHz | All 14 pass: worst band +0.035, level error +0.001 |

The last one is rejected. It conceals a steady tone at 11.5 dB SNR, where `mixing_test` requires 12,
and it is no better on input that was not used for tuning:

| Input, each with other offsets and loss seeds | Passed of 14, before | After | Worst band, before | After |
|---|---|---|---|---|
| The recording, first seed | 12 | 12 | -0.29 | -0.13 |
| The recording, second seed | 11 | 14 | -0.04 | +0.03 |
| 1.5 times faster | 10 | 7 | -0.10 | -0.25 |
| 2.2 times faster | 2 | 3 | -1.13 | -0.85 |
| The synthetic voice | 5 | 3 | -1.31 | -1.30 |

A decay of 0.77, or of 0.8 in the first frame and then 0.7 with gain 0.75, also passes the four hardest
cases with loss. Neither was tested further.

## Bugs that the oracle found

- Codebook costs computed as ceil(8 log2 size) differ from the standard's in one entry (11 dimensions,
  9 pulses). The standard rounds the size up to 16 bits first.
- The range encoder's final value can need nine bits of its last word, not eight.
- Short blocks that are recombined into one are not interleaved. Final ranges matched; only comparing
  coefficients showed it.

Afterwards, 2 million random frames in random batches matched libopus's final range in both directions.

Frames above +9 dBFS were first concealed as corrupt. Mixer tests that send random payloads showed that
the engines then disagree about what is mixed, so those frames now take the fallback path.

## The default

The engine was the default from 18b575a, on a per-band gate that had been relaxed to the mean over bands.
With the strict gate restored and not met, libopus was the default again, until
[54302dc met it](mix-quality.md).
