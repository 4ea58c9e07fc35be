# SEC-265: an erasure was complete while another coordinator wrote the voice to the bucket (fixed)

**Found by.** A tester of sharing, on real processes.

**Symptom.** 12 MB of a rendition were written after `is_complete` was true. The writer was then restarted, and a repeated erasure did not find them.

**Cause.** The writer read the take only before its first part, and the erasure deleted the user's index entry without knowing of the writer.

**Fix.** A writer puts a marker with its process's incarnation beside the file, and reads the take again before each object. A removal that finds the marker of a registered coordinator keeps the index entry: an erasure names the rendition, and a deletion gets 504. After a write that timed out, the marker stays for a minute.

**Not covered.** A writer that is paused until its registration expires can still write one object, which it then removes. If it is killed in between, or if a write takes effect over a minute after its timeout, the sweep removes it. Encrypting the parts under a key that the erasure deletes would cover both, but changes the format.

**Cost.** One more write and deletion per kept file, and one read of the take's state per 4 MiB.

**Tests.** `ThreadedRenditionApiTest.AWriteThatEndsAfterAnErasureOnAnotherCoordinatorIsRemoved` and `ARepeatedErasureRemovesWhatAWriterLeftThatWasKilledSince`.
