# MISS-21: a download was cut although its client read steadily

## Found by

Independent testers, HTTP API and platform.

## Symptom

A client that read a 23 MB WAV at 24 kB/s got 3.9 MB. Scripts: `tests/repro/api/steady_download_cut.py`,
`tests/repro/platform/steady_slow_download_is_cut.py`.

## Cause

Each write had 30 s. Linux wakes a writer only after a third of the send buffer, of up to 4 MiB, has drained.

## Fix

The HTTP server's timeout samples the socket's unacknowledged bytes (`SIOCOUTQ`) every 3 s, and starts again when they
change. This also covers the wait for the next request, while a response's end is still in the send buffer.

## Cost

One `ioctl` every 3 s per blocked download, and two per idle connection. A client that stops reading is closed after 30
to 33 s.

## Test

`HttpTest.ClosesADownloadOnlyIfItsClientStopsReading`.
