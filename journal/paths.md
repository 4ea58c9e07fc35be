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

Some firewalls pass a handshake and drop the media. Probes would then lead back to UDP for ever, so a transport
that fails within 10 s of being chosen is avoided for 15 s, and twice as long each further time.

A standby gets 1 s before it is probed, against 0.5 s for the primary. A dead primary soon stops being the
primary, so a mixer's crash does not make all of its clients open sockets.

## Results

Simulated at a round trip of 30 ms, in `client_link_test.cpp`:

| What breaks in mid-song | Gap (s) |
|---|---|
| The address family in use | 0.9 |
| The socket | 1.1; on TLS 1.4 |
| UDP | 1.4; with one family too, 1.7 |
| UDP datagrams above 69 bytes | 2.3 |

Measured with real processes behind a proxy that drops UDP: 431 frames sung, heard and saved, none concealed.

## What failed

- Distrusting only the address family that failed took 3.7 s, because the other family answered probes too.
- A failed return to UDP went through the whole search again. The tunnel is now kept, and is resumed after
  a round trip and 100 ms.
- The deadline ignored frames that TCP had held for more than 25 ms, but not the ends of those bursts. With
  those ignored too, 5% loss on one member's TCP still took the room's median lag from 66 ms to 65-79 ms over
  four seeds. With a margin that follows the link's jitter, it is 65-67 ms. The same loss on UDP gives 85 ms.

## Not done

Behind a size limit a standby's keepalives pass, so a failover then
takes as long as a broken path. The simulator emulates TCP in the link, without its congestion window.
