# WRONG-234: a cut FLAC download looks complete behind a default nginx

**Found by.** A tester, on real processes.

**Symptom.** The coordinator restarts while it sends a FLAC file that is not rendered yet. The client gets a complete 200 with a sixth of the file.

**Cause.** nginx speaks HTTP/1.0 by default, in which the end of the connection ends a body without a length.

**Fix.** Such a request waits until the file's size is known. No other streamed response lacks a length.

**Rejected.** Resetting the connection at a cut does not cover a coordinator that is killed, whose kernel closes it in order.

**Cost.** In HTTP/1.0, a cold FLAC rendition starts only when it is rendered.

**Tests.** `ThreadedRenditionApiTest.AColdFlacHasALengthIfTheClientCouldNotSeeACut` and `HttpTest.TellsTheHandlerIfTheClientNeedsALength`.
