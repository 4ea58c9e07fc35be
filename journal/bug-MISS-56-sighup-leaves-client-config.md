# MISS-56: sighup leaves client config

## Found by

A developer, command line, from a tester's lead.

## How it showed

SIGHUP ends `cuckoo up` with status 129 and leaves its `client.toml`.

## Cause

`up` does not handle SIGHUP.

## Fix

Open.

## Tests

None.
