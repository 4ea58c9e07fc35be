# MISS-56: sighup leaves client config

## Found by

A developer, command line, from a tester's lead.

## How it showed

SIGHUP ends `cuckoo up` with status 129 and leaves its `client.toml`.

## Cause

No command handled SIGHUP. `take export` would also leave its temporary files, and `sing` its seat.

## Fix

The event loop passes the first SIGHUP to the termination handler, unless the process ignores it, as under `nohup`. A
closed terminal can send two, and a second signal would skip the cleanup.

## Cost

None.

## Tests

`RealProcessUpTest.StopsOnHangup`.
