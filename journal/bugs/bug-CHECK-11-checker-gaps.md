# CHECK-11: gaps in the checker after the relay and the new store quorum

An independent review found these. All figures are simulated.

## Two checks had become looser

**A frame that reached any mixer excused every mixer's mix.** The history did not say which packets a standby may relay. It now marks
those that carry an alarm. Only such a packet excuses a mix, and only the primary's. No client can observe the relay itself.

**Behind a scripted bottleneck, a marker over 5 ms off counted as unreadable.**

| Option | Outcome |
|---|---|
| Judge every match | False violations: 1 with a slow downlink and at least 5 with a slow uplink, at unrelated offsets of 10 to 29 ms. The detector accepts a confidence of 6 over a few hundred offsets, and these runs search for thousands of absent markers |
| Judge every match but a distant one below a confidence of 9 | Kept. Both runs pass. The false match with the slow downlink has 6.5. Mixes that were shifted by 12.5 ms on that link gave 8 to 20, and fail |

A marker that the reduced bitrate has destroyed is still unjudged behind a scripted bottleneck, as the promises allow for that bitrate.

## Three errors of the harness under the new quorum rule

No frame was lost in these seeds. Each correction has a test of its boundary, on both sides.

| Seeds | What happened | Correction |
|---|---|---|
| 92005 of `--store-outages` | The stores had no quorum from 19 to 110 s. The singers returned at 113 s with a backlog of 99 s, and the takes finished at most 0.4 s after their declarations. The mixer runs the last 5 s of a grace period only while the stores are writable, and a singer declares a take only after the frames of earlier takes | `find_backlog_end` follows both rules |
| 92012 of `--store-outages` | A wiped store lacked one peer until 39 s and the other from 16 s on, so it never had both | A peer's fault extends the period in which a store is unverified |
| 71001981, 71002107, 71008319 | All stores restarted, and one then fell silent for 40 s. That outlasted the sealing period, so the fault was never undone and the group waited for ever | The generator lengthens the sealing period. The takes must finish within 30 s of the store's return, and are read |

**Wrong guess.** That the last three read the takes too early. They never read them.

## A false match above the confidence of 9

The trio with uplinks of 50 kbit/s later failed `alignment` in one frame, at 155 s: a match at 29.12 ms with a confidence of 9.07.

**The mix was right.** The frame's sung harmonics had a gain of 0.78 at the stamp and -0.60 at the matched offset. At the stamp, both voices
had 0.77 to 1.00 in the five ticks around it. The run searches the mixes for 39,680 markers, none of which survives that bitrate. Noise gave 19 distant matches
of 6 or more, so about 2% of such runs reach 9 (extrapolated). Any change of the client's timing draws again.

| Option | Outcome |
|---|---|
| Raise the limit to 12 | Rejected. It no longer judges 132 of the 337 matches that fail when mixes are shifted by 12.5 ms behind a slow downlink |
| Require a second match at the same offset | Not built. A single misplaced frame would pass |
| Below 12, discard a match only if the harmonics correlate over twice as well at the stamp as at its offset | Kept. It refutes 18 of the 19 false matches, and none of the 337 true ones. About 0.1% of such runs still fail falsely (extrapolated) |

The harmonics are periodic, so they can refute an offset but cannot measure one. Audio at the full bitrate is judged as before.

**Wrong guess.** That the changes to the client's alarms made a workload of 5 s last 158 s. It did so before them too. The room closes at 8 s, but its
members stay, and send live audio, while the take is writable. The take waits for singers whose links are congested, and this link, which is below the
supported 60 kbit/s, leaves almost nothing for the original frames. Over seven seeds, 3,251 of 3,837 frames were saved by the end of the run before those changes, and 3,192 after them,
with more in three seeds and fewer in four. At 60 kbit/s, three seeds saved every frame on both sides.

## Outcome

The rules for markers above excused a marker that fails to decode, which the promise forbids. They are [removed](../strict-checks.md#four-checks-that-had-become-looser-than-at-3f11dee7), and so is the wait for earlier takes.
What is open is the opposite error: aligned audio of a reduced bitrate fails `alignment`. `SlowReducedBitrateTest.AlignedMixesPassAlignment` is the expected failure.
A fix needs a marker that survives 32 bytes a frame.
