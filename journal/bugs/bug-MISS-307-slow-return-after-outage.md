# MISS-307: a browser stays silent for 40 s after an outage of 100 s (open)

**Found by.** Independent tester, clients

**Cause.** Aborting a `fetch` does not end Chromium's connection attempt. The rejoins fill its six sockets for the coordinator, which then wait for TCP's backoff of 64 s.

**Not fixed.** The client could keep one socket free until a mixer's WebSocket opens. But it would then wait about two minutes if the room's mixers had been replaced during the outage. That was not built.

**Tests.** None, because it needs an outage of over a minute.
