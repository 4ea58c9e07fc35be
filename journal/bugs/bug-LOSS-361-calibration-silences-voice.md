# LOSS-361: a calibration after a pause replaced the end of the voice with silence

**Found by.** Independent tester, clients

**Symptom.** `await client.pause(); await client.calibrate()` saved the last round trip of the singing as silence.

**Cause.** The input was silenced, to keep the noise from the room, as soon as the output had left the song. The input belongs to the song for one round trip longer.

**Fix.** The noise and the silence begin a round trip and a frame after the song's last output. A calibration counts its windows from there.

**Cost.** Such a calibration takes up to the command's notice and a round trip longer.

**Tests.** "a calibration that follows a pause at once keeps the end of the voice" in `tests/browser/timing_test.js`.
