# MISS-12: with AF_XDP, a tolerated stall overflowed the receive ring

**Found by.** An independent tester, overload.

**How it showed.** Five pauses of 200 ms with 480 singers dropped about 10,500 datagrams
(`tests/repro/overload/xdp_ring_overflows_in_tolerated_stall.py`).

**Cause.** The ring holds 80 ms of frames, and the kernel drops what is redirected to a full one.

**Fix.** The XDP program counts down a credit that the mix thread renews. At 0 it passes datagrams to the thread's UDP
socket.

**Cost.** One more map lookup per datagram, not measured.

**Tests.** `RealProcessXdpPathTest.AFrozenThreadKeepsTheDatagramsThatExceedItsBuffers`. The script needs idle cores, and
was not rerun.
