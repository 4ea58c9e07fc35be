# Invitations and the room page

## Problem

A guest has no account and the host has no backend, so something must turn a link into a ticket. The link has to expire, be revocable on any coordinator, and keep its
room open, at 40,000 rooms on one etcd. Nothing here was benchmarked; the counts follow from the design.

## Where an invitation lives

| Option | etcd cost | Why not |
|---|---|---|
| Only a signed token | None | It cannot be revoked, and the mixer does not know to keep the room open |
| A key with a lease for each invitation | 80,000 more keys and leases | The mixer would read a second key before closing an idle room, in a race with the invitation's creation. Closing a room and `cluster recover` would each need to delete the keys |
| **An entry in the room's record, made by a command** | About 15 bytes in a record that exists anyway; one write to create, one to revoke or expire; one read for each use | Chosen |

As a command, an invitation is ordered with joins, removals and the idle close, survives a failover, and ends with its room. The mixer revokes it at its expiry, so that
"valid" meant "listed", and no rule compared times, until [a step of the clocks](bugs/bug-WRONG-251-invitations-after-a-clock-step.md) showed that each use must. Nothing is stored for a guest before the join, so erasure had nothing new to remove.

The first plan only refused new tickets after a revocation. A guest could then collect spare tickets and return under another id after a removal. So a ticket names its
invitation, and gets a new seat only while that is listed.

The cost: an empty room with a valid invitation keeps its seats, and its maintenance rounds, for up to 7 days.

## Backing tracks

Browsers' `decodeAudioData` and FFmpeg need not agree on the encoder delay of MP3 and AAC, and some formats do not play in every browser. The coordinator therefore decodes a track once, with
the native client's decoder, and stores FLAC. The price is size, several times an MP3's.

The first version was mono, which is all that `cuckoo-decode` writes. A second run with `--side` now gives the stereo difference through the same timing code, so that code stays mono.

## The WebAssembly client

| Option | Why not |
|---|---|
| Embedded in `cuckoo` | Every C++ build would need Emscripten (2 GB), or there would be two kinds of binary |
| Committed to git | A 1.7 MB binary that goes stale at each change of the client |
| **Files beside the program** | Chosen. `scripts/build-browser` and the Debian package put them there |

## HTTPS on a local network

No public authority signs a private address. A tunnel service would need an account, and would not carry WebTransport. `cuckoo up --lan` creates its own certificate; it is not the default,
because it opens the mixers to the network.
