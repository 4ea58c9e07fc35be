# WRONG-60: uneven callbacks raised a false device error

**Found by.** Independent tester, verification of the client fixes

**Symptom.** Exact sound cards with blocks of 4,096 samples raised `CUCKOO_EVENT_DEVICE_ERROR` if their callbacks had
20 ms of jitter, or waited for a hardware period of 23.2 ms.

**Cause.** Since MISS-26 the monitor omits outlier seconds, so timing errors no longer cancelled, while its error
estimate assumed that they did.

**Fix.** The drift over the last 10 to 30 s, without omissions, must also exceed the limit by more than the measured
timing noise. In 200 simulated runs of 240 s, false errors fell from 134 and 200 to 0 in those two cases. Checking only
the mean of all ten seconds was tried first, and left 21 and 129.

**Cost.** A wrong rate is reported later if callbacks are uneven. With blocks of 4,096 at -1,000 ppm, 200 of 200
simulated runs report it within 25 s at 5 ms of jitter (200 before), and 18 at 20 ms (160 before, 1 before MISS-26). At
80 ms of jitter, 3 exact cards of 200 still raise the error (77 before MISS-26).

**Tests.** `SampleRateMonitorTest.IgnoresUnevenCallbacksAtAnExactRate`, `tests/repro/client/false_device_error.py`.
