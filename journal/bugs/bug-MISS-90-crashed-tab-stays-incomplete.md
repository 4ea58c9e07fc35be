# MISS-90: the take of a crashed tab stays incomplete

**Outcome.** A [limit](../../docs/limits.md#what-cannot-be-known). The frames are uploaded at the next visit, which reports `unknown_outcome`. A tab that is closed completes its take.

**Why it cannot be known.** Take an offline tab that has written its spool up to time T. In one run it crashes at T. In another its disk hangs at T, or the device loses power before the next sync, and it has sung on.
Both leave the same files, and the servers have heard the same. The second stem lacks frames, so neither may be called complete: that was [WRONG-9](bug-WRONG-9-failed-disk-or-power-loss.md).
A native app tells them apart by shared memory, which survives a kill and never a reboot, or by a write of the kernel after the process has died. A page has neither.

The options were judged by reading, and none was built.

| Option | Why it fails |
|---|---|
| A marker file that is removed when a write fails | A hung disk cannot remove it, and it survives a power loss |
| A sync per frame | It narrows the power loss, but not the hung disk |
| A frame counter in `sessionStorage` or a session cookie | Session restore writes both to the disk and brings them back after a power loss, with an older value that looks current |
| A SharedWorker, a service worker or another tab as the witness | It can share the crashed process, and the first two end soon after their last page |
| An identifier of the boot | Browsers expose none |
| The mixer sees the connection close | A proxy or a change of network closes it too, and the tab sings on |
| Stop capturing while the disk is behind | It would lose a song to a slow disk, to save a flag |

**Tests.** `tests/browser/spool_test.js` crashes a tab, and checks the frames, the error and the take. `SpoolTest.APowerLossDuringATakeIsAnErrorAndDeclaresNothing` and `APowerLossAfterTheLastFrameReportsAnUnknownEndAndNoLoss` are the two runs.
