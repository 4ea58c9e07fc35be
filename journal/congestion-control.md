# Congestion control

## Problem

One copy of a voice needed 106 kbit/s, yet on uplinks of 160 to 200 kbit/s one stall of 200 ms left 19 to
100% of it concealed for good. A stall raises an alarm, which triples the uplink. The queue overflows,
the losses turn repeats on, resends join them, and the queue then delays acknowledgements enough to raise
the next alarm. The harness had no bottleneck, so it never showed this.

## Design

From GCC: detect a queue by delay, against a threshold that follows the jitter, and fall to 85% of the
delivered rate. From SCReAM: measure the queue against a base delay, and discard media that the queue has
made useless. Both assume a source that fills any rate. This one wants 98 or 170 kbit/s, so there is no
limit until a queue has stood for four intervals of 100 ms, and a clean link behaves as before.

The client controls both directions. The mixer only counts received bytes and obeys a byte limit.

| Choice | Rejected | Why |
|---|---|---|
| The reduced frame comes from a copy of the encoder's state | Transcoding the original | That adds 2.5 ms, so the voice would jump at each switch |
| The MDCT encoder shortens a frame by starting its raw bits earlier | libopus for such members | 12 times the CPU, at any client's request |
| A constant delay after a backoff is a longer route | A base delay that only ages | A route 75 ms longer would count as a queue for half a minute |
| The deadline ignores a best-effort member's frames that are 8 to 25 ms behind its base delay | Ignoring the member | A longer route would then never be followed |

The last three rejections are by reasoning; only the chosen designs were built.

## Results

Measured with real processes and a proxy, one run: 0.4, 0.3 and 2.7% concealed at 160, 180 and 200 kbit/s,
with every frame saved. Simulated, in `client_link_test.cpp`: at most 0.8% from 5 s after a stall at 130 to
400 kbit/s, in either direction. At 64 kbit/s each way from the start, the first 8 s are lost, and then
nothing is. Two singers behind 150 kbit/s send 0.87 to 1.01 times as much as each other over six seeds.

## What failed

- A ring of 128 send times did not cover two full queues at 64 kbit/s. No acknowledgement counted, and the
  alarm lasted 17 s.
- A full drop-tail queue has a constant delay too, and was taken for a longer route. The link must now also
  deliver no more than was asked for.
- The uplink's rate was first timed by when acknowledgements arrived, which a slow downlink distorts by half.
- Holding for the queue's delay after a backoff was too short when the feedback sat in the other queue. The
  rate fell three times for one overshoot. The hold is now the measured round trip.
- At 64 kbit/s the smallest mix is 54 kbit/s, so 2 s of queue took 20 s to drain. The mixer now leaves out
  every second mix meanwhile.
- With one threshold for all, the singer with less jitter always yielded, and got 0.72 of the other's share.
  The threshold now falls as the rate rises.
- Of a batch of random seeds, four lowered the mix's bitrate on a link without a bottleneck, and one had a failover
  gap of 500 ms. A route change was followed by another, or by an outage within the measurement. Going below
  one copy, and holding back alarms, now need a delay that moves the same way in every interval, or steady loss.

## Not done

A queue too shallow to show 40 ms of delay is not detected, because loss alone also means a lossy link that
needs repeats. With 1% loss at 200 kbit/s, one seed in six concealed 8% for ten seconds.
