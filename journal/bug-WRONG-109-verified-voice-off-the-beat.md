# WRONG-109: a browser's voice is verified, but off the beat

**Symptom.** Of 20 page loads on a PulseAudio loop and an overloaded machine, 16 were within 0.1 ms, 3 were marked as unverified, and one was verified but 11 ms off in its last second.

**Cause.** An underrun shifts the voice, and the package learns of it only from the browser, which can report it after the take has ended. It has no test.

**Still open.** The take's declaration could wait for the browser's next report. Nothing realigns a voice yet.
