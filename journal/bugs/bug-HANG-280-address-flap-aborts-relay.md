# HANG-280: one packet from another port aborted the WebTransport relay (fixed)

**Found by.** A review of what the code assumes of ngtcp2, then shown with Chromium behind a NAT.

**Symptom.** A client's packets came from address A, then B, then A. The relay aborted, and every WebTransport member of that mixer had to reconnect. No ticket was needed.

**Cause.** The relay set `no_pmtud`. When a client returns to its former path during a path validation, ngtcp2 0.12.1 starts path MTU discovery regardless, and asserts that the setting is off.

**Fix.** The setting stays off. The source of 0.12.1 shows that every other start of the discovery follows a stop, so its other assertion holds.

**Cost.** One probe of 1,232 bytes per connection and path, by the library's table of sizes.

**Tests.** `WebTransportServerTest.FollowsAClientWhoseAddressChangesBackAndForth`, with 2,000 seeded changes among three addresses. The WebTransport fuzzer now takes a client's addresses from its input too.
