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

## Still open

The server sees progress only when the client's kernel reopens its receive window. Until then, a slow reader and one that
has stopped send the same packets, and the promise is to close the latter after 30 s. On loopback, a client had to read
this much between two changes of `SIOCOUTQ`:

| Server's segment size | From the start | After 20 MiB at full speed |
|---|---|---|
| Default | 68 to 130 kB | 460 kB |
| 1,400 bytes | Up to 128 kB | 260 kB |
| 536 bytes | Up to 124 kB | 130 to 196 kB |

An allowance for the bytes that a client has accepted would be given to one that has stopped as well: 128 kB at 1 kB/s
is 128 s, against the promised 30 s. So it was not added.

Smaller segments do not remove the limit, nor did writes of 1,000 bytes (128 kB). A client can resume with `Range`.
Expected failure: `HttpTest.CutsADownloadThatIsReadSlowerThanOneWindowUpdatePerTimeout`.
