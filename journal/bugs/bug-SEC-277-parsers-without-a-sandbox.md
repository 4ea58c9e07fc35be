# SEC-277: the WebSocket relay and `cuckoo-decode` had no sandbox (fixed)

**Found by.** A review of the journal. No exploit is known.

**Symptom.** Both parse strangers' bytes, and ran as the user who can read the cluster's secret.

**Cause.** The QUIC relay's filter forbids opening files, and the WebSocket relay read its certificate every minute. The decoder was never covered.

**Fix.** One function applies the filter, with three profiles. The mixer reads the certificate, and sends it to the relay over an inherited socket. Leaving the relay's reloading thread unfiltered was rejected: it shares the memory of the thread that an exploit controls.
The decoder enters its filter before it reads any input. A sanitizer build of the decoder has no filter, because the leak checker needs `ptrace`.

**Tests.** `tests/regression/test_sandboxes.py`, `RelaySandboxDeathTest` and `DecoderSandboxDeathTest`.
