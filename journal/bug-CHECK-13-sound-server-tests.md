# CHECK-13: the tests on a real sound server are not in CI

Both failed in one of two runs of their whole stage, with up to 16 tests in parallel (measured). Alone, on a loaded machine, each had passed at least ten times.

| Test | Failure |
|---|---|
| `test_two_stored_songs_are_sung_on_the_beat` | ALSA reported underruns, and no frame was verified in 120 s. The device's buffer of 10 ms does not grow after underruns, which is the likely cause |
| `firefox_check.js` | It hung for 3 minutes after the native singer had exited. Whether the page's leave or the driver hung is not known |

They run by hand, with the other test that sings through the device, until those causes are fixed.
