# MISS-66: the bitrate dropped on a link without a bottleneck

**Found by.** A developer, random seed 51000891

**Symptom.** A singer's mixes averaged 122 bytes instead of 160.

**Cause.** Its delay rose by 55 ms, and three intervals in a row then lost packets, which counted as the overflow of a queue.
Half a second earlier, the link had carried 20 kB/s at that delay without loss.

**Fix.** Loss proves no bottleneck if the link has just carried more than one copy of the stream at that delay.

**Cost.** A shallow bottleneck that begins within a second of a route change is taken for part of it.

**Tests.** `CongestionControllerTest.ABurstOfLossOnALongerRouteKeepsTheBitrate`. The seed passes.
