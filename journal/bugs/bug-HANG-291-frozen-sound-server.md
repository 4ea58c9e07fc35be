# HANG-291: `cuckoo sing --device` hung on a frozen sound server

**Found by.** Independent tester, clients

**Symptom.** It printed nothing, and after leaving ignored SIGINT and SIGTERM.

**Cause.** Nothing noticed that the callbacks had stopped, and `Pa_Terminate` blocks on the server.

**Fix.** It warns after 1 s of a song, and leaves with an error after 10 s without a callback. PortAudio terminates on another thread, for which the command waits 2 s. A calibration fails after 10 s without audio, in browsers too.

**Cost.** None.

**Tests.** `test_frozen_sound_server_ends_the_command` in `tests/regression/test_sound_device.py`; `MonitoredPathTest.ACalibrationFailsWithoutCallbacks`.
