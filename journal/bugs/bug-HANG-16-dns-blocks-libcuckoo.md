# HANG-16: a silent DNS server blocked libcuckoo's calls

## Found by

Independent testers, client and platform.

## Symptom

`cuckoo_destroy_client` took 9 s in place of 3, and `cuckoo_upload_spool` 10 s with a timeout of 1 s. Script:
`tests/repro/client/silent_dns_blocks_calls.py`.

## Cause

Destroying the event loop joined Asio's resolver thread, which was in `getaddrinfo`. Cancelling a resolver does not
interrupt that call.

## Fix

That of [HANG-4](bug-HANG-4-slow-dns.md): lookups run on detached threads that do not refer to the loop. Because such a
thread can outlive `dlclose`, libcuckoo is linked with `-z nodelete`.

## Cost

`dlclose` no longer unmaps libcuckoo.

## Test

`ThreadedNameResolutionTest.DestroyingTheLoopDoesNotWaitForALookup`.
