# HANG-451: slow calls between mixers open connections, which slow the next calls (fixed)

**Found by.** A profile of the overload that remained once HANG-294's reads were bounded.

**Symptom.** With 200 coordinators, under 20 calls a second succeeded after a stall of etcd, while etcd was idle. TLS handshakes took half of all CPU time.

**Cause.** A mixer relayed each call to a peer that took over 20 ms through two random coordinators. Among 200, neither was likely to be connected to either mixer, so one slow consent cost four handshakes on control threads.
A node that then answered nothing for 2 s was disconnected by all its callers, and each made a new handshake.

**Fix.** A mixer relays through two of a fixed three coordinators, chosen by a hash and in different racks. A coordinator relays through the mixer's neighbors on the ring.
A caller keeps its connection to a silent peer whose kernel acknowledges, and holds its requests back.

**Cost.** A mixer cannot relay while all three of its coordinators are down and still registered. Behind a TCP proxy that has lost its other side, a caller reconnects after 10 s instead of 2.

**Tests.** `RelayTest.NodeUsesThreeOfManyCoordinators` and `TlsTransportTest.KeepsTheConnectionToAStalledServerAndSendsItNoMoreRequests`.
