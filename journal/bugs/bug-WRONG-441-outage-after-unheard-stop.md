# WRONG-441: an outage after a stop that the client had not heard of makes a whole stem incomplete

**Found by.** Independent tester, in the detection of [missed audio](../missed-audio.md)

**Symptom.** A singer was offline at the stop, and the device stopped for 2 s after the take's end. The stem had all 303 positions, but `missed_frame_count` was 99, and the session ended with `data_loss`.

**Cause.** The client declares missed frames by the commands that it has heard. The declaration has a count and no positions, so nothing subtracts those after a late stop, pause or mute.

**Fix.** Open, and not attempted. `MissedFrameFinder::rewind_to` knows the tick of the late event. It would have to keep the frames that it has returned, and the spool would have to lower the count.

**Tests.** `CaptureLossTest.AnOutageAfterAStopThatArrivesLateLeavesTheStemComplete`, an expected failure.
