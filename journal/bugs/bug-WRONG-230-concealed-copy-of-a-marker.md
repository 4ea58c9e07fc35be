# WRONG-230: `alignment` failed by 17 ms in a stretched frame (one of three reports explained)

**Found by.** The release's audit, seed 9944, on real processes with 29% steal time: one marker of 17,741.

**Reproduction.** That run's history was not kept. The same workload, simulated at ab3e1213, has a marker 18.2 ms off in a stretched frame. Two simulated minutes on jittery links have two more, at 8.6 and 13.9 ms.
The audit skipped all three, because their frames were shortened. The real one must have been in a lengthened frame, or in a shortened one with a repeated period behind it.

**Cause.** The measurement was wrong, and the audio was aligned. In all three, two things met:

1. The stretch hid the marker from the probe, which expected a whole frame at the playout's time. It missed 687 of 962 markers in shortened frames, and 14 of 774 in lengthened ones.
2. That voice's next frame was concealed. Opus conceals by repeating a period of up to 15 ms, so the concealed frame held a copy of the marker. The search over 30 ms found the copy.

A client adds the voices and the backing track before it stretches them, so a stretch cannot move one against another. The product is unchanged.

**Fix.** The probe undoes the stretches and repeated periods before it searches ([CHECK-3](bug-CHECK-3-excused-misses.md)), and does not search a following frame in which the voice is concealed.
A late marker that lies in such a frame is then missing, which is a violation too.

**Wrong guess.** That the distant matches were noise. A higher threshold in shortened frames left the one at 15.02 ms, exactly the longest period of the concealment. The threshold stays, because those frames often hold only noise.

**Cost.** The probe copies five frames for each marker.

**Tests.** `StretchedOutput.ConcealmentDoesNotPassForARemovedMarker`, and its neighbours for noise and repeated periods.

**Still open.** Two reports of a *missing* marker: in one mix frame at the whole peak, and in one of 598,058 cases on links with heavy loss. Neither history was kept.
A simulated minute with seven singers, 12% loss in bursts and stalls passed its 29,165 cases, which is too few to show such a rate. The detector is [known to miss](../markers.md#measurements) a marker now and then under loss, so it is the first suspect.
A run now keeps the history of such a room.

**A third, with its history.** The second run of the whole peak lacked one marker in the speaker's output, of 6.9 million cases, apart from frames of a reduced bitrate. The mix frame had that marker, on time. The player lengthened that frame by 7.4 ms, and the other two voices' markers were found in it within 0.04 ms.
The voices are added before the stretch, so they cannot have moved apart. The probe's undoing of a stretch is the suspect; the audio is not in the history.
