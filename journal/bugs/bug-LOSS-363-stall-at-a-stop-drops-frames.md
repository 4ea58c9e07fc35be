# LOSS-363: a stall of the network thread at a stop dropped the song's last frames

**Found by.** Independent tester, clients

**Symptom.** After a stall of 3 s that began within a stop's notice, the stem lacked 25 to 29 frames and was complete. A seek did the same in the simulator.

**Cause.** The session's timer ran before the audio thread's queue was read. It saw no frame for 1 s and closed the segment, so the queued frames were refused.

**Fix.** The first poll after a stall settles only up to the time of the poll before it. Every client reads the queue between two polls.

**Cost.** None.

**Tests.** `CaptureLossTest.AStallOfTheNetworkThreadAcrossASeekLosesNothing`.
