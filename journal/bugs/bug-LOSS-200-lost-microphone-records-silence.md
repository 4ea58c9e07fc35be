# LOSS-200: a lost microphone was recorded as silence

**Found by.** Independent review, and a tester of the room page

**Symptom.** After the site's permission was revoked in a song, that stem and every later one held zeros and were complete. No event came.

**Cause.** The track's `ended` and `mute` counted only as a change of latency, and the worklet encoded the zeros that the browser supplies. libcuckoo and `cuckoo sing --device` called a stem complete after any stop of their callbacks.

**Fix.** `Microphone` reports both states at once, and reopens the default device when the page has the permission. The audio path captures nothing meanwhile, and every client [declares a stretch of 1 s or more](../missed-audio.md). The room page warns, and has a button that asks for the permission.

**Cost.** A take with such a stretch is incomplete, and the session ends with `data_loss`. An app that stops its device on purpose has to mute first, as the regression suite's app now does.

**Tests.** `tests/browser/device_faults_test.js`; `CaptureLossTest.ALostMicrophoneRecordsNoSilence`, `AStoppedDeviceIsReportedAfterOneSecond`, `MutesPausesAndShortDropoutsLeaveTheStemComplete`; `RealProcessLibraryTest.ReportsADeviceThatStopsInASong`.
