# Paths

## Problem

A client had one socket, and chose its address family only before its first session. Losing IPv6 in an
open session cut it off for 60 s, and where UDP was blocked it could not sing at all.

## Design

A session already follows its packets to a new address, so a change of socket, family or transport needs no
handshake. That also rules out probing with media packets: each probe would move the session. A Hello without
a cookie changes nothing on the mixer, and its nonce tells the client which socket was answered.

TLS ends in a relay thread of the mixer's process, which passes datagrams to the mix thread's ordinary UDP
port. That costs a tunnelled packet a hop over loopback. In return the mix thread has no code for TCP, and
failover, saving and address validation are the same. The certificate is self-signed and not verified: packets
carry their own encryption, mixers are known only by address, and proxies that intercept TLS keep working.

Some firewalls pass a handshake and drop the media. Probes would then lead back to UDP for ever, so a path
that fails within 10 s of being chosen is avoided for 15 s, and twice as long each further time.

A standby gets 1 s before it is probed, against 0.5 s for the primary. A dead primary soon stops being the
primary, so a mixer's crash does not make all of its clients open sockets.

RESULTS
