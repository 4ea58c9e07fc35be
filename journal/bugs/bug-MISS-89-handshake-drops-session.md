# MISS-89: a singer is concealed during a new handshake (open)

**Found by.** A run on six hosts behind a full queue ([WRONG-42](bug-WRONG-42-violations-on-several-hosts.md)), where the cause was inferred.

**Symptom.** A singer's downlink loses everything but handshakes, while the uplink works. The other member hears every frame for the first 2.5 s, and then misses 9, which is the round trip of 178 ms (simulated). The frames are saved.

**Cause.** After 2.5 s of silence the client handshakes again. The mixer drops the old session at the Hello, and the client uses it until the Welcome arrives.

**Why it stays.** The mixer would have to accept both sessions until the new one's first packet. That was not tried.

**Test.** `RelayTest.MemberWithoutADownlinkIsStillHeardDuringANewHandshake`.
