# WRONG-148: a download of an existing take gets 404 during an erasure

**Symptom.** A request for a rendition or a sum gets 404, "has no stem of member 4", when one of the take's singers is erased before its first chunk is rendered. A player takes that for a deleted take. The [first recorded run](../release-check-archive.md) had 6 among 13,074 requests (measured).

**Cause.** The request had read the take with that singer, and passed on the error of the later read of their stem. A page of `/frames` and the scan of a fragmented stem did the same.

**Fix.** All three return 503, and the repeated request reads the new state. Repeating it in the coordinator would need a loop in each route, for a case that lasts one request.

**Test.** `ThreadedRenditionApiTest.ARequestThatAnErasureOvertakesIsToldToRetry`, and the check `take_presence` of the recorded run.
