# MISS-71: an upload with frames from after the stop needs etcd (open)

**Found by.** A review of the fix of [SEC-18](bug-SEC-18-upload-ignores-mute-without-etcd.md).

**Symptom.** A singer was offline over the stop. While etcd is unreachable, each request that has a frame from after the stop gets 503, although K24 lets any coordinator accept it.
The client keeps the frames, and they are saved once etcd answers.

**Cause.** A mute or removal after the seal can be acknowledged when only etcd has it. The stores then hold the same state with and without it.

**Options.** None was built. Accepting the frames saves muted audio for good, and refusing them loses sung audio; both were SEC-18. Acknowledging a mute only once the stores have it
would make it fail while they are down, against C2 and S12. Asking the room's mixer helps only while the room exists and that mixer can prove that it is still the primary.

**Test.** `UploadPermissionTest.FramesAfterTheStopShouldBeAcceptedWithoutEtcd` is the expected failure.
