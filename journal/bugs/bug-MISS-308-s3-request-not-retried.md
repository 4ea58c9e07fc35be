# MISS-308: no S3 request is retried

**Found by.** A review of the dependencies.

**Symptom.** One routine 503 cuts a download.

**Cause.** No layer retried.

**Fix.** The S3 back end sends a request up to five times, with backoff, from a budget of a tenth of the answered requests. A write is repeated only after the server's own 429, 500 or 503, because after a broken connection the first one could land after the second. A conflict after a retry is an unknown outcome.

**Cost.** A failing request holds its thread for up to 0.75 s longer.

**Tests.** `S3Retries.*`.
