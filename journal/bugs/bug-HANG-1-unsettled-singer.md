# HANG-1: one singer who never settled kept a take open for 15 minutes

**Found by.** Independent tester, clients; also known from reading

**Symptom.** After an unmute during a short stop of the audio device, nobody could read the take for 15 minutes. Any
connected client that reported no settled sequence did the same.

**Cause.** The restarted device delivered frames of the muted period. The mixer ignored them, so the outbox never
reached its declaration. The seal waited for any connected singer, with or without progress.

**Fix.** The client ignores ticks before its last unmute. The seal waits 20 s from the stop, and beyond that only for 5
s after the singer had frames of that take arriving or being saved, reported congestion, or first reconnected. After the
seal, an earlier client uploads its frames.

**Cost.** Three more stores per saved frame on the mix thread.

**Tests.** `UnsettledSingerTest`, `TakeEndTest.FrameFromBeforeAnUnmuteIsNotRecorded`,
`tests/repro/client/unmute_while_device_stopped.py`, `tests/repro/known/unsettled_singer_blocks_take.py`.

**Rejected and remaining.** A first version restarted the whole 20 s at any progress, and seeds 20828127 and 20828164,
in which a singer is briefly reachable, still missed the 30 s limit. Acknowledging refused frames would call them saved.
A client that keeps resending, or claims congestion, looks like one with a backlog, and still gets 15 minutes.
