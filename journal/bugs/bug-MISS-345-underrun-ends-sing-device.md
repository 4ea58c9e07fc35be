# MISS-345: an underrun could end `cuckoo sing --device` (fixed)

**Found by.** `test_last_of_many_quickly_chosen_songs_is_loaded`, once, on a machine with three times as many busy threads as cores.

**Symptom.** "the sound device has stopped", just after the start, although PulseAudio ran.

**Cause.** ALSA's PulseAudio plugin reported an underrun inside PortAudio's `ContinuePoll`, which ends the stream instead of recovering it.

**Fix.** A stream that ends within a second of its start or last callback is opened again. If that fails, as for an unplugged device, the command ends as before.

**Test.** None forces that underrun. `tests/regression/test_sound_device.py` covers the other paths.
