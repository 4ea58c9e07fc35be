# Loss repair

## Problem

The reference links lose or reorder 0.82% of frames between two members, and at most 1% may be
concealed. That leaves almost nothing for jitter.

## Options

Simulated as in [deadline.md](deadline.md). Variants are named uplink_downlink; `balanced` is the
default, adaptive both ways. Bandwidth is per member, with headers and keepalives.

| Variant | Lag p50 (ms) | Lag p99 (ms) | Concealed (%) | Up (kbit/s) | Down (kbit/s) |
|---|---|---|---|---|---|
| balanced | 100.2 | 143.7 | 0.67 | 154 | 175 |
| none_none | 97.4 | 140.2 | 1.44 | 102 | 114 |
| repeat_none | 100.5 | 142.7 | 1.06 | 175 | 114 |
| none_repeat | 99.7 | 141.4 | 1.07 | 102 | 192 |
| repeat_repeat | 100.3 | 143.8 | 0.63 | 175 | 192 |
| resend_none | 97.4 | 139.5 | 1.49 | 102 | 114 |
| none_resend | 98.1 | 139.3 | 1.47 | 102 | 114 |
| resend_resend | 98.2 | 140.2 | 1.48 | 102 | 114 |

Repeating the previous frame gains 0.4 points in each direction, for 1 to 3 ms of lag. It recovers only
the last frame of a burst. Resending gains nothing: the answer takes a frame plus a round trip, at
least 40 ms, and the cost rule never waits that long for 0.5% of frames.

The default repeats while losses recur. It keeps nearly all of the gain and saves a quarter of the
added bandwidth in a one-minute run, in which every link starts with 10 s of repeats.

The first design kept repairs out of the delay estimate. Recording the first copy of each frame, repair or
not, turned out simpler and better, because the cost rule then decides whether waiting pays. At 0.1%
loss it does not wait. At 10% it waits 20 ms, and conceals 1.1%.

## What failed

- Repeating for 10 s after each loss left 0.80% concealed, against 0.70% now (seed 1, different room
  counts). Wi-Fi bursts come 8 s apart on average, so many found it off, and repeats hide single uplink
  losses from the sender, which then stopped repeating.
- Reordering still counts as loss. On the road trace, which loses nothing, repeats are on most of the
  time.

## Wire version 2

Resending lost the comparison above, and is removed. Commit 2b7a972 has it.

Varints shrink a frame's packet from 266 to about 243 bytes and a mix's from 302 to about 258, with IPv4
headers. Simulated on `reference` without its fault, seeds 1 to 3; the rates are UDP payload, and IP adds 12:

| Version | Lag p99 (ms) | Concealed (%) | Up (kbit/s) | Down (kbit/s) |
|---|---|---|---|---|
| 1 | 141.4 to 141.8 | 0.51 to 0.52 | 155 to 156 | 175 to 177 |
| 2 | 141.1 to 142.1 | 0.52 | 139 to 141 | 150 to 152 |

The goal of 120 kbit/s with IP headers is missed. Repeats are the rest, and on 70% of these links they
pay: without them concealment is above the limit of 1%. The data saver makes that trade, and stays below
110 kbit/s. Repeats are now left out only where they cannot help: behind a queue, on TLS, and after the
resends of an outage. Repeating at a lower bitrate would reach the goal upward, but would put less than
64 kbit/s into mixes on links that can carry it, and downward it would double the mixer's encoding.

## Why 120 kbit/s needs a trade

Calculated, not simulated. To repair any single lost packet within one further packet, that packet must carry a whole further frame: a streaming code
with delay T and burst length B has at most the rate T / (T + B), here one half. So parity cannot be cheaper than a repeat at the same lag.
On `reference`, 70% of the links need repair. A tick then averages 160 bytes of audio, 112 of repeats, 28 of IP and UDP, and 25 of header and tag:
130 kbit/s without any protocol field. The goal needs more lag, more concealment, or repeats at a lower bitrate.
