# WRONG-66: the harness missed a marker in resampled speaker output

## Found by

The lead developer, in a benchmark. An independent tester, failover, found simulated seeds that repeat it.

## How it showed

One of five real runs of the reference workload had one violation of `alignment`; only its totals were kept. With 4 mixers, 14 rooms and
markers in every room, 2 of 8 simulated seeds had three in all: "the speaker output of tick 2610 lacks the marker of seat 2".

## Cause

The checker was wrong. A client resamples its playout by up to 1,500 ppm to follow its delay. That shifts the carriers of seat 2's band,
12 to 15.5 kHz, by a third of their spacing, and about halves a match's confidence. The detector assumed no resampling.

Two of the three frames were examined. Their confidences were 1.2 and 2.3, against a threshold of 2.5. With the resampling undone they were
6.3 and 6.6, within one sample of the right position.

f00763d has the same detector and rate limit. It passes those two seeds, in which its histories differ.

## Fix

The speaker probe takes the rate from the times of the neighbouring playouts, and the detector undoes it. The thresholds, the offsets
that are tried and the frames that are judged are the same.

## Cost

The probe interpolates each frame that is resampled by over 200 ppm. The product is unchanged.

## Tests

`ResampledMarkers`: at 2,000 ppm, the skew included, the detector misses markers without the rate and none with it. It measures every one
that is 11 ms late, and matches noise about as often as before. Both seeds pass with the same number of cases as before the fix.

## What is not proved

The real run cannot be examined, so its violation is only presumed to be this one. Nor does this explain the violations of an overloaded
shard on several hosts, which remain under WRONG-42.
