# The client's Opus settings

## Problem

The mixer can forward a frame only if it is independent of the sender's other frames, and can sum it
without transforms only if the pitch post-filter is off. `OPUS_SET_PREDICTION_DISABLED` gives both, at
some cost in quality.

## Options

Measured end-to-end SNR in dB with `mix_quality_benchmark`, on real singing:

| Uplink | Engine | Duet | Four | Four, 5% loss |
|---|---|---|---|---|
| Complexity 10 (libopus's defaults) | libopus, complexity 5 | 18.2 | 17.7 | 14.3 |
| Complexity 10 | mdct | 19.6 | 19.3 | 15.6 |
| Complexity 4, which has no post-filter | mdct | not run | 18.2 | 15.2 |
| Complexity 10, prediction disabled | libopus, complexity 5 | 17.4 | 17.0 | 14.6 |
| Complexity 10, prediction disabled | mdct | 20.1 | 18.5 | 15.9 |

## Choice

Prediction disabled, at complexity 10. It loses 0.8 dB in larger rooms without loss. It wins in duets,
which are forwarded, and with loss, because no error carries into later frames. It saves the mixer a
fifth or more of its codec time, and the whole chain still beats the default libopus chain by at
least 0.7 dB in every room size.
