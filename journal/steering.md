# Steering and the client's audio path

## Problem

Stamps keep voices aligned whatever a sound card's skew, but the skew still moves the time at which
frames are sent. Simulated with a +100 and a -100 ppm singer, the fast one's lag to the slow one grew
from 65 to 100 ms in three minutes without steering. With it, the median moves by about 1 ms in an hour.

## Choices

- **A proportional loop.** Roc and zita-njbridge use second-order loops. With a time constant of 1 s,
  100 ppm leaves a constant error of 0.1 ms, which the lead absorbs. An integral term would add only
  wind-up at the 500 ppm limit. For the same reason the clock estimate has no rate term.
- **Interpolation by position instead of libsamplerate.** A streaming resampler hides its phase and
  its held-back samples, so stamps would have to be inferred. A 32-tap sinc evaluated at explicit
  positions has no such state, and measured offsets are 0 samples.
- **A clock estimate that slews.** After an asymmetric route change, the midpoint of the fastest
  packets moves by half the change. Following it at once would invalidate every recorded delay.
- **One call for capture and playout.** Two calls on two threads would need a second clock recovery
  between them, and its error would go straight into the stamps.
- **One set of schedules for real and pre-encoded members.** The load generator runs the same
  steering, capture and playout schedules. It only models the time stretch, as a 200 Hz voice.

These were chosen by reasoning; the alternatives were not built.

## What failed

- The click tests found that output stopped without a fade when a member left (a discontinuity of 0.17).
- A search for the best-correlated splice picked tiny shifts on low notes, which bend the pitch. It now
  accepts only peaks of the correlation.
- A device with 900 ms of latency missed the start of the song, because its backing track has to start
  before the play is announced. The notice period is fixed, so this remains a documented limit.

## Devices that miss callbacks or run at the wrong rate

One of three phones missed 20 ms of callbacks every 2 s. Each miss made its frames 20 ms later, steering
removes 0.5 ms a second, and it jumped only at 100 ms, so the room's deadline grew to wait for that phone:
the other two phones' lag rose by 117 ms from 44 ms (measured, one run).

- **Jump as soon as the device's clock steps** (chosen). The callback clock took up to a second to accept a step. It
  now accepts three callbacks that are equally late, by more than the device's usual jitter; a stalled thread catches up
  in a burst instead. Steering then jumps at once. About one frame per miss is late, which is cheaper to conceal than to
  wait for. The others' lag rose by 0 ms (measured, one run). The phone loses the 20 ms that it never captured.
- **Have the mixer ignore a seat whose lead has fallen** (not built). The phone would be concealed until steering had
  caught up, 40 s per miss.

A device that delivers callbacks in bursts still takes up to a second to be recognized. A rate outside the steering
range is reported, not followed: the error must have one sign in each of ten seconds, so misses every 2 s do not count.
