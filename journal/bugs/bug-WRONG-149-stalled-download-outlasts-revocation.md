# WRONG-149: a download that stalls at its start outlasts a revocation

**Symptom.** A coordinator is paused, or its bucket is slow, while it reads the take for a download. The link is revoked meanwhile. Over 5 s later, it starts to send the file, and goes on for 5 s more. Deletions and erasures were missed in the same way. Found by reading, and reproduced in the simulator.

**Cause.** The 5 s until the next check counted from the end of the first read, and a part was sent after a later check however long that had taken.

**Fix.** They count from the request's arrival, and a check that took over 5 s is repeated.

**Test.** `ThreadedRenditionApiTest.ARequestThatStallsAcrossARevocationGetsNoAudio` pauses the coordinator at every 50 us of a request.
