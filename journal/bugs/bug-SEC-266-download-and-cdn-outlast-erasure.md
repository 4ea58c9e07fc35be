# SEC-266: a slow download or a CDN served the voice after a complete erasure (fixed)

**Found by.** A tester of sharing, and a review of the documented limits.

**Symptom.** A slow listener got new bytes for up to 29 s. With `cdn_max_age_s`, a cache served the stem while `is_complete` was true.

**Cause.** Access was checked only before a write, and the kernel's send buffer takes megabytes and outlasts `close()`. The erasure ignored the CDN's setting.

**Fix.** The HTTP server repeats the access check until the client has acknowledged the last byte, and resets the connection if it fails. `TCP_NOTSENT_LOWAT` would only have shortened the time for faster listeners. For a CDN, a key in etcd with a lease of `cdn_max_age_s` keeps the erasure incomplete. A second key, which each call deletes first and writes last, makes the wait start again after an interrupted call.

**Cost.** A stalled download reads the take's state every 4 s. A connection stays open until its last file is acknowledged. With a CDN, even the erasure of an unknown user waits.

**Tests.** `HttpTest.DiscardsTheUnsentBytesOfABodyWhoseAccessHasEnded`, `ThreadedRenditionApiTest.TheAccessCheckOfAStalledDownloadFailsWithinItsInterval` and `RemovalApiTest.*Cdn*`.
