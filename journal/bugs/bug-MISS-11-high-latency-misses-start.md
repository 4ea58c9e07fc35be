# MISS-11: a device with 900 ms of latency misses the start after a play or seek (reported)

**Found by.** Known; shown by an independent tester, known bugs

**Symptom.** With 450 ms each way, the stem lacks 300 to 320 ms after each play and seek.

**Cause.** A singer's device must output a position one device round trip, plus the uplink's delay, before the room
mixes it. That is over 900 ms, and a command is announced about 620 ms ahead.

**Fix.** None was built. By reasoning, each option breaks another promise. A longer notice exceeds the documented 840
ms, and at 500 ms each way the limit of 1 s too. Starting that singer's track late makes every frame 300 ms late, beyond
the deadline's cap of 200 ms, so the singer is never heard; resampling would need over 5 minutes to catch up. Skipping
later loses the same length in mid-phrase. The singer therefore joins at the current position, as any member who is told
late does. The stem is complete because it has every frame that was captured, and it lists the rest in `holes`.

**Cost.** None.

**Tests.** `tests/repro/known/high_latency_singer_misses_start.py` still fails.

## Outcome

The audio cannot exist: the singer never heard that part of the track, and a notice of at most 1 s cannot cover 1 s of device latency. What was wrong is that the stem called itself complete.
The client now compares each captured frame's stamp with the room's stamp at that tick. If the room was in a later segment, it counts the frame in its declaration's `unplayed_frame_count`,
which makes the participant incomplete. `cuckoo_get_device_status` gives the app the count at once.

| Option | Result |
|---|---|
| Declare the positions as captured ranges | They would appear in `missing_ranges`, but a relaunch would report them as frames that the spool lost |
| Count them for every device | A member who is told late during a fault would be incomplete too. That changes what `is_complete` promises after an outage; such a stem keeps its `holes` |
| Count them from 200 ms of device latency (chosen) | The shortest notice is 450 ms and the longest supported round trip 180 ms, so a faster device misses a start only by a fault |

Test: `OutageTest.StemIsIncompleteIfTheDeviceLatencyHidTheStartOfASegment`.
