# SEC-24: a QUIC packet could abort a mixer

**Found by.** Review and fuzzing of the WebTransport listener.

**Cause.** Debian's ngtcp2 0.12 is built with assertions, and ran in the mixer's process. Four that any peer could reach were filtered out, and 112,474 further fuzzer runs found none. Nothing showed that those were all.

| Option | |
|---|---|
| More filters | Cannot show that none is missing |
| ngtcp2 1.x | Debian 12 and conda-forge do not have it, so the package would carry a copy that no security update reaches. Its bugs would still end the mixer. Not built |
| One relay process for both transports | A packet that aborts it, repeated every second, would also end the fallback. Not built |
| **One relay process per transport** | Chosen |

**Fix.** The mixer binds `browser_port` and passes the sockets to `/proc/self/exe relay`, so a relay has the mixer's version even after a package upgrade. It shares three counters with the mixer, and no other memory:
a heartbeat, its connections, and the mixes that it carried, by which admission prices it as before.

- The certificate now follows from a seed, which is an HMAC of the cluster's secret. The relay gets only the seed.
- A process of the same user could still read the secret's file or the mixer's memory, so the QUIC relay has a seccomp allowlist. The WebSocket relay has none, because it rereads its certificate; it runs OpenSSL, as the mixer's tunnels do.
- The mixer keeps the UDP socket open, so a dead relay's browsers get no ICMP error. The successor answers their packets with a stateless reset.
- A relay ignores SIGTERM, which systemd sends to the whole service when a drain starts. It is the kernel's first choice when memory runs out, and `OOMPolicy=continue` keeps systemd from then stopping the mixer.

The four filters stay: without them anyone could keep WebTransport down.

**Tests.** `tests/system/relay_test.js` aborts and stops both relays during a native song, `tests/browser/relay_test.js` aborts them under Chromium, and `RelaySandboxDeathTest` checks the filter.
