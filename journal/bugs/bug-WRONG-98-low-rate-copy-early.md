# WRONG-98: mkvmerge's copy of AAC at 24 kHz or below was early

**Found by.** An independent tester of the fixes, client.

**Symptom.** A copy of FFmpeg's ADTS file was 45 ms early at 24 kHz, and 136 ms at 8 kHz.

**Cause.** mkvmerge marks such a stream as HE-AAC, and the decoder then assumed Apple's delay without looking for FFmpeg's signature.

**Fix.** With that signature, the core's delay is FFmpeg's 1,024 samples.

**Cost.** None.

**Tests.** `AacDelayTest.FfmpegsStreamKeepsItsDelayIfAMuxerMarksItAsHeAac`, `tests/repro/client/mkvmerge_copy_of_adts_early.py`. No file from a real HE-AAC encoder was available.
