# SEC-8: sound from a muted microphone was saved

**Found by.** Independent tester, clients

**Symptom.** With 200 ms of input latency, the stem had 160 to 200 ms of a sound that was made while `cuckoo_set_muted`
was on. A mute by the room leaked in the same way.

**Cause.** The mute applied to samples when the device delivered them, not when they reached the microphone.

**Fix.** After an unmute of either kind, the input stays silent for the input latency. A mute still acts at once, and
one that begins and ends between two callbacks counts too.

**Cost.** One atomic exchange per audio callback.

**Tests.** `DeviceTest.SoundThatReachedAMutedMicrophoneIsNotSentAfterTheUnmute`,
`tests/repro/client/muted_speech_leaks.py`.
