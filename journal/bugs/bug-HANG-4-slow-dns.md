# HANG-4: one unanswered host name, or a dead first DNS server, stopped saving

## Found by

Independent tester, platform.

## Symptom

With host names in `advertise`, about 2,000 frames stayed unsaved when the lookups of one dead store got no answer, and
when every lookup took 5 s. Scripts: `tests/repro/platform/unresolvable_dead_store_blocks_other_names.py`,
`tests/repro/platform/dead_first_nameserver_stops_saving.py`.

## Cause

Asio resolves all names on one thread, and each connection attempt queued another lookup. A lookup shared the connect
timeout of 1.5 s, and a later answer was discarded.

## Fix

`resolve_host` runs each lookup on its own detached thread. Callers share a pending lookup for 3 s, and a name has at
most four. The process keeps each name's last addresses, also from a late answer. A connection waits up to 200 ms for a
fresh answer and then uses those. An answer that the name does not exist clears them.

## Cost

While DNS is slow, each connection takes 200 ms longer, and one can go to a name's previous address. Callers poll the
lookup, which adds at most 20 ms.

## Test

`ThreadedNameResolutionTest`, whose program replaces `getaddrinfo`.

## Commands

A `cuckoo` command is a new process with a timeout of 5 s, so it still failed if a lookup took that long. It now waits
up to 30 s for the coordinators' names before its first request, or until one coordinator accepts a connection. While no
DNS server answers, it takes that much longer to fail. One unanswered name among others costs 100 ms.

Tests: `ThreadedNameResolutionTest.WaitsForASlowNameOnlyIfNoOtherOriginAccepts` and
`tests/repro/platform/command_with_dead_first_nameserver.py`.
