# WRONG-250: the timing status outlived its device

**Found by.** Independent tester, clients

**Symptom.** A change of the output device became `not_measured` within 50 ms. A suspended or closed client kept its position, `isVerified` and `isConnected`.

**Cause.** A measurement from before the change overwrote the hint. Only audio callbacks updated the other values.

**Fix.** A measurement clears a hint only if its newest window began after it. A measurement expires after 0.75 s without a window, and the position with it. An ended client reports neither, and no connection. libcuckoo's backing position had the same fault, and now becomes -1 when the song ends while the device is stopped.

**Cost.** None.

**Tests.** `tests/browser/device_faults_test.js`; `MonitoredPathTest.AMeasurementExpiresWhenTheDeviceStops`; `RealProcessLibraryTest.ReportsADeviceThatStopsInASong`.

**The room page** also lost the timing correction at a reload. It now stores it with the visit, and applies it before the join (`tests/browser/room_page_guest_test.js`).
