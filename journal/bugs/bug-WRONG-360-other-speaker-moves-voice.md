# WRONG-360: another member's speaker moved a voice off the beat

**Found by.** Independent tester, clients

**Symptom.** A calibrated singer with headphones heard a neighbour's speaker in the microphone. The round trip in use climbed from 103 to 798 ms in 16 s, and some of the shifted notes were verified.

**Cause.** Every device plays the same track, so the neighbour's speaker was taken for the device's own echo. Each correction made this device play earlier, which enlarged that lag by as much.

**Fix.** `RoundTripTracker` uses that dependence as a test. For each new lag it moves the track, and adopts the lag only if that stays the same. No frame is verified during a trial, or before a first confirmation.
The step is 7 ms, or the whole correction if the device's own echo was heard in the last 5 s of a song, so the recovery from an underrun is as fast as before. Outside a song only a calibration is adopted, and each device has its own noise.

| Option | Result |
|---|---|
| Never replace a calibration | An underrun would leave the voice off the beat for good (not built) |
| Always correct, and undo it if the lag follows | A calibrated voice would be off by the whole lag for a second, at every attempt (not built) |

**A wrong guess:** that a calibration counts as such an echo. A singer who had just held a headphone to the microphone then had one note 78 ms off the beat.

A lag that is found in the other voices of a neighbour's output does not move with the track, and would pass. So would two speakers whose lags differ by under 2 ms.

**Cost.** An uncalibrated singer on speakers is corrected about 0.8 s later, and verification resumes about 0.5 s later after an underrun (computed from the windows). Beside another speaker, the track moves by 7 ms for a second, every 30 s.

**Tests.** `RoundTripTrackerTest`.
