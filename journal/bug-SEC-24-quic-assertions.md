# SEC-24: a QUIC packet may abort a mixer

**Found by.** Review and fuzzing of the WebTransport listener.

**Cause.** Debian's ngtcp2 0.12 is built with assertions, and runs in the mixer's process. Four that any peer could reach are filtered out, and 112,474 further fuzzer runs found none.

**Still open.** Nothing shows that those were all. A relay process of its own, or ngtcp2 1.x, would remove the cause. `browser_port` is off by default, except on the loopback of `cuckoo up`.
