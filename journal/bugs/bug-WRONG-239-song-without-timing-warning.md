# WRONG-239: a stored song is off its source without a warning

**Found by.** A review of the code, and then a script on real processes.

**Symptom.** A file with a gap after its first packet was stored 107 ms early. `cuckoo sing` warns of the same file.

**Cause.** The conversion did not ask the decoder for its warning. The gap itself has two meanings, so no decoder is right for both.

**Fix.** The song has a `timing_warning`, which `cuckoo song add` and `show` print.

**Cost.** None.

**Tests.** `BackingTrackTest.AGuessedTimingIsReported`.
