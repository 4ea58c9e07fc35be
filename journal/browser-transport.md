# The browser's transport

## Problem

A browser has no UDP socket and cannot skip certificate checks, so it reaches neither a mix thread nor a TLS tunnel.
It needs unreliable datagrams, a fallback where UDP is blocked, and certificates that no operator renews.

All figures are from loopback, on a machine with a load average of 50 to 100.

## Transport

A trial before this work carried the client over all three candidates.

| Option | Result | |
|---|---|---|
| WebTransport (ngtcp2, GnuTLS) | Opens in 127 ms at a 40 ms round trip, adds 52 to 67 bytes, resumes at once after a 2 s outage, works in a Worker | Chosen |
| WebRTC data channel (usrsctp) | 175 ms, 89 to 93 bytes, 0.9 s to resume; only on the page's thread | |
| WebSocket | Retransmits, and needs a public certificate | The fallback |

Both end at the mixer, with one local UDP socket per connection, so the mix threads see an ordinary client. They first ran on the tunnels' thread, and now in [relay processes](bugs/bug-SEC-24-quic-assertions.md).
`PathSelector` did not change: the browser's `PathSender` maps a UDP path to WebTransport and a tunnel to WebSocket.
An endpoint gains only a port and a URL, because three endpoints must fit in one announcement.

## Certificates

A pinned certificate is valid for at most 14 days, and a mixer runs for longer.

| Option | Why not |
|---|---|
| Hashes in `MixerEndpoint` | An endpoint is constant for a run. Each rotation would rewrite every room in etcd, and two hashes per mixer add 204 bytes to an announcement |
| Hashes in the node's record, fetched from a coordinator | Each new standby would need a coordinator |
| One certificate in etcd | A private key in etcd, and an election to renew it |
| **Derived from the cluster's secret and the period number** | Chosen |

The key is an HMAC of the period, and RFC 6979 makes the signature reproducible, so every node computes the same bytes without any state. A test pins them, because a library's
change of encoding would split a mixed cluster. A period is 4 days, a certificate covers three, and a coordinator lists three for each accepted secret.
All mixers share the key, which costs nothing: they share the secret, and the packets inside are encrypted end to end.

## Chromium penalizes failed handshakes

`PathSelector` probes with a new socket every 2 s while it is on a tunnel. Chromium delays each handshake of a page by 10 ms, doubled for each one that failed in the last 5 minutes.

| Policy | Return to WebTransport after UDP was blocked for 75 s |
|---|---|
| Give a handshake up after 3 s, before Chromium's timeout. The guess that this avoids the penalty was wrong | Not within 60 s: "Too many pending WebTransport sessions (64)" |
| `HandshakeBudget`: one handshake per mixer at a time, retries one at a time, at most 7 failures in 5 minutes | 90 s, and the delay stays under a second (calculated) |

A quick return is impossible within that penalty, so WebSocket has to carry the song meanwhile.

A killed primary used to spend four of those failures within 3 s, so a short block of UDP just afterwards cost the 90 s, and failed `faults_test.js` in 1 of 3 runs on a loaded machine.
A mixer that fails while another's datagrams arrive now has its own, longer delays.

## Four ways in which any peer could abort the mixer

Debian's ngtcp2 0.12.1 keeps its assertions, and a peer without a ticket reached four of them.

| Input | Found by | Now |
|---|---|---|
| A TLS KeyUpdate, which QUIC forbids and GnuTLS processes | Review, then a test | TLS bytes after the handshake close the connection |
| Two NEW_CONNECTION_ID frames that retire the same id | Random sequences of well-formed frames, in 3 of 3 runs | Those frames are blanked after decryption. A client keeps its connection when its address changes |
| A ClientHello without transport parameters | Random edits of a real Initial packet | No key is installed without them |
| A malformed ClientHello, which the server answered with an application's close | The same | Only a completed handshake gets a close, and it is the transport's |

The first fuzzer could find none of these, because its packets failed decryption. `webtransport_fuzz` now replaces or edits a client's plaintext before encryption.
The libraries are not instrumented, so libFuzzer has no feedback from them, and missed the second in 8,081 runs. With the guards, 112,474 runs of random frame sequences, edits and transport parameters found no more.
Another such assertion would end only the [relay process](bugs/bug-SEC-24-quic-assertions.md).

## Seat price

`browser_relay_benchmark 200`, the relay thread's microseconds per mix. The load generator delivered 145 to 198 members' worth.

| Transport | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| TLS tunnel | 55.1 | 55.2 | 58.7 |
| WebTransport | 42.9 | 52.3 | 50.6 |
| WebSocket over TLS | 50.0 | 56.7 | 50.8 |

That gave a price of 60 us. In [relay processes](bugs/bug-SEC-24-quic-assertions.md), at a load average of 75, with 180 to 201 members' worth delivered (measured):

| Transport | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| TLS tunnel, unchanged | 36.0 | 35.5 | 35.9 |
| WebTransport | 33.4 | 37.4 | 33.0 |
| WebSocket over TLS | 37.4 | 37.7 | 39.5 |

The tunnel fell as much as the others, so the gain is the machine's, not the design's. In all six runs a browser took at most 1.1 times a tunnel's time, and the tunnel's 40 us was measured under overload. So the price is 45 us.
Acknowledgements wait 22 ms for the next mix, which gives one packet per mix.
The goal of twice a native seat is missed: at 32 us for that, a browser costs 2.4. The local UDP hop is two of the four system calls per mix, and a queue in shared memory would remove them (not tried).

Under a CPU quota, the price in seats was too low by the thread's share of a core: the seat limit was scaled, and the time that it stands for was not.

## Handshake floods

QUIC handshakes were limited by their number, and TLS handshakes not at all.

| Option | |
|---|---|
| A number per second, at accept | A client can connect slowly and send all its ClientHellos at once, and the cost of one depends on the operator's key. Not built |
| A share of CPU time, dropping the excess | After a relay's restart all browsers reconnect together, and Chromium penalizes each failure. Not built |
| **A share of CPU time, with a queue per address** | Chosen for tunnels, `wss` and QUIC: `HandshakePacer` |

800 ClientHellos at once on `wss` with RSA-2048, while an open connection sends a ping every 20 ms; three alternating runs on three shared cores (measured):

| | Longest round trip, ms |
|---|---|
| Unpaced | 5,505; 4,313; 4,721 |
| Paced | 13; 9; 39 |

A step cannot be interrupted, so these listeners refuse OpenSSL's finite-field groups.

## Levels

A member receives one mix, so only the mixer can know each voice's level. Reports by the clients, as in RFC 6464, would omit every existing app.
The MDCT engine has the loudest band's coarse energy anyway, which is within 6 dB. A mixer reads it only for members who ask; any other mix costs one more flag test.
