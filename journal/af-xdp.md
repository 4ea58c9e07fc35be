# AF_XDP

## Problem

The kernel's network stack took 11 of a mixer's 28 us per singer-frame, against a budget of 4, and
[no system call interface changed that](udp-io.md). An echo loop on a veth pair had measured 3.4 to
4.3 us with AF_XDP. It skipped checksums, next hops and queue steering, and its caches were warm.

## Method

`reference` with 2 one-core mixers of about 600 singers each, no fault, 5 s of `perf record` over the
mixers and their NAPI threads. "Packet I/O" is the NAPI threads, the mix threads' kernel time and the
path's own user code, in measured us per singer-frame. AMD Zen 5 VM, Linux 7.3. Other work saturated
the VM (load average 15 to 48), and the unchanged rest of the mix thread varied from 8.8 to 13.8 us, so
differences below 0.5 us mean nothing. Each figure is one run. No real card was measured.

## Steps

| Step | Packet I/O | Of which NAPI thread |
|---|---|---|
| UDP sockets on loopback | 10.28 | |
| AF_XDP, NAPI thread woken every 500 us | 9.75 | 5.54 |
| The harness sends clones of the clients' packets | 7.80, 7.84 | 3.76, 3.80 |
| The same, woken every 1 ms (not kept) | 6.18 | 2.84 |
| Busy polling from the mix thread | 6.21 | 0.00 |
| `memcpy`, and the next-hop cache on a huge page | 5.52, 6.01, 5.31 | 0.01 |

- **The first version gained nothing**, here and on a quiet Zen 3 (31.0 us per mixer singer-frame
  against 29.7 with sockets). Half of its NAPI time was veth copying each packet and freeing the
  original, which updated the client's socket and woke its pollers from the mixer's core. No server
  does that for a remote client, so the harness's egress program hands over a clone without a socket.
  This step corrects the test bed, and is no gain of the product.
- **Wake-ups** of the NAPI thread cost about 1.5 us. A longer interval halves that but delays frames.
  Busy polling removes it, and a real-time mix thread can then not starve its own queue. The guess
  was that the AF_XDP socket would poll by itself, but veth gives it no NAPI id. The thread's UDP
  socket learns the id from the first datagram that it receives, and is read in every iteration
  anyway. So the XDP program passes the first 8 datagrams to it. If a datagram from elsewhere comes
  before them, polling misses the queue, which is then served by its interrupts or their timer.
- **Batching the next-hop lookups behind a prefetch gained nothing** at first (1.07 against 1.25 us
  of user code): the prefetch stalled on a TLB miss, and GCC 12 had compiled `std::ranges::copy` to
  a byte loop. With both fixed, the user code takes 0.8 to 1.0 us.

The finished path, alternating with sockets in one build (load average about 50):

| | Sockets | AF_XDP |
|---|---|---|
| Packet I/O | 9.13, 8.98, 8.92 | 5.41, 5.35, 4.84 |
| The rest of the mix thread | 8.96, 8.70, 8.41 | 8.68, 8.93, 8.02 |
| Lag p50, ms | 106.39, 106.55, 106.39 | 106.07, 106.07, 106.71 |
| Lag p99, ms | 146.23, 146.39, 146.23 | 146.55, 146.23, 146.71 |

Only the third pair passed every check. The others missed the command latency limit on both paths,
three of them the save latency limit too, and one AF_XDP run `timeliness`.

## Arrival times

The XDP program stamps each frame, but under busy polling it runs up to a wake-up interval after the
arrival. Dating such a frame halfway between the two polls restores the lag.

| Dated by | Lag p50, ms | Alignment error p99, ms | Concealed |
|---|---|---|---|
| The socket's timestamp | 105.91, 106.07 | 0.08, 0.08 | |
| The program's stamp | 107.03, 107.03 | 0.14, 0.14 | 0.61% |
| The midpoint (kept) | 105.91, 106.55 | 0.08, 0.14 | 0.61% |

## Next hops

| Option | Why not |
|---|---|
| Answer to the frame's source MAC address | Wrong with asymmetric routes or a virtual router, and the first heartbeat has no frame |
| `bpf_fib_lookup` in the program | Needs forwarding enabled on the interface |
| Mirror routes and neighbours through netlink | Repeats rules and multipath hashing, needs another thread, and nothing keeps the neighbours verified |
| Learn from the kernel's own transmissions (kept) | |

A datagram without a cached next hop goes through the UDP socket, whose transmit timestamp returns the
finished frame and its interface. That was 0.9% of the datagrams, for about 0.2 us. The first version
postponed its probe whenever an entry was refreshed, and a refresh did not expire the other entries, so
a busy thread could have kept a stale gateway for 5 s.

## Copy mode

In zero-copy mode the queue receives into the socket's buffers, so a frozen mixer would stop all other
traffic on that queue. It was not built, and veth cannot measure it.

## The harness

Mixers keep loopback addresses for everything but media, routed over a second veth pair with
`route_localnet`, so certificates, proxies and fault switches work unchanged. A veth ring holds only 256
frames, 6 ms of a full mixer. With a queueing discipline on both ends, a 40 ms stall of a mixer's core
dropped nothing. The clients' end costs the shared cores 5 to 9 us per singer-frame, which on loopback
is partly the mixer's.

## Silent misconfiguration

[Two causes of delay](bugs/bug-WRONG-42-violations-on-several-hosts.md#af_xdp) are removed or reported by the mixer. Two more followed from the guide, and now log a warning:

- **Ports that are not steered.** The guide asked for steering only with several threads, but a card spreads one port over all its queues. Most datagrams then take the
  socket, on a thread whose seats are priced for AF_XDP, and wait for another queue's timer. Steering them from the mixer was rejected: the rules' table is the operator's, and veth cannot test it.
- **A firewall that drops the media port.** AF_XDP bypasses it, so audio flows, but the polling socket never learns its queue.

## What is left

4.8 to 5.4 us against the budget of 4.0. By one profile's shares: 2.0 to receive, half of it veth's
copy of a packet that another core wrote; 1.6 to allocate, send and free socket buffers, which another
core reads; 0.6 to sleep and wake; 0.8 in user code. A card needs neither that copy nor the other core.
Redirecting raw XDP frames into the mixer's end would avoid the copy, but loses frames when the ring
is full and moves the work to the load generator. It was not tried.

The socket path is unchanged. Its profile is still flat, and the largest part is the clients' half of
the stack.
