# Position markers

## Problem

`alignment` is a maximum over every mix frame, measured from decoded audio, and a marker that fails
to decode is a violation. So each 20 ms frame must identify up to seven singers and their positions
after two Opus passes at 64 kbit/s, with no miss in millions of frames.

## Options

The first two were estimated on paper and not built.

| Option | Result |
|---|---|
| A marker every few hundred milliseconds | Robust, but most frames go unchecked, and a single frame at the wrong position passes. |
| One wide band, a pseudorandom code per singer | About 6.8 standard deviations against seven others, so roughly 1% misses at a safe threshold. Subtracting the known markers would help, but concealed voices cannot be subtracted. |
| One band per seat, one OFDM symbol per frame | Chosen. CELT normalizes each of its bands alone, so markers barely disturb each other. An empty band also shows that a voice is absent, without knowing whose it would be. |

A symbol has 16 to 52 carriers, 66.7 Hz apart, between 2 and 15.5 kHz. Their phases are a hash of
the voice's seed and the song position. The detector tests the expected marker at offsets within
30 ms; it does not decode an unknown one. The 720-sample symbol avoids the 120 samples at each end
of the frame that Opus overlaps with its neighbours.

## Measurements

Eight voices at activity 0.9 through libopus (complexity 4), the libopus mix engine and a decoder.
Each row is one run of 15,000 frames: about 108,000 markers before loss. "Leak" is the highest level
in a listener's own, empty band, relative to a marker.

| Variant | Uplink loss | Misses | Largest error (samples) | Leak |
|---|---|---|---|---|
| Equal carriers, harmonics to 1.7 kHz at RMS 0.11 | 0 | 0 | 13 | 0.72 |
| | 10% | 5 | 16 | 1.03 |
| Louder low bands, harmonics to 1.5 kHz at RMS 0.08 | 0 | 0 | 8 | 0.32 |
| | 10% | 1 | 9 | 0.39 |
| | 30% | 15 | 13 | 0.50 |
| The same, senders without inter-frame prediction | 10% | 0 | 8 | 0.44 |
| | 30% | 0 | 8 | 0.43 |

Eight samples are 0.17 ms. The check takes the spread of several markers, so a reported alignment
error of up to about 0.3 ms can be the detector's own.

The wrong guess was that the highest bands would be weakest, as they get the fewest bits. The lowest
was: the coding noise of seven loud voices spills into it. The remaining misses occurred only with
loss and vanished without prediction, so they came from band energies that the decoder mispredicted
after a lost frame. Clients encode without prediction.

A real run then reported a foreign voice at level 0.53 where four voices were concealed together
for several frames. Concealment does not keep to a marker's band, so the threshold for an audible
voice rises with the number of concealed voices: 0.5 up to two, 0.6 for four and 0.79 for seven.

## Cost

The synthetic voice also supplies the load generator's pre-encoded frames, so it must not be cheaper
to code than singing. Measured with libopus 1.3.1 on 30 s of audio, in µs per frame, twice each
alternately (best of five) on a busy machine:

| | Decode | Encode, complexity 0 |
|---|---|---|
| Real singing (vocadito 1) | 36.6, 36.2 | 37.0, 37.7 |
| Synthetic voice | 36.0, 36.9 | 37.6, 38.4 |

In the same run, rendering a frame took 35 µs and locating a marker 12 µs. The history keeps the mix
payloads, so the checker does most of the detection after the run.

## Limits

- To avoid misses, a weak match is accepted at the expected position. A wrong frame passes this way
  in up to a few cases in a hundred, so a fault that affects one single frame can go unseen.
- A foreign voice shows only in the band of a seat that the mix does not list, such as the
  listener's own.
- The marker is audible as hiss.
