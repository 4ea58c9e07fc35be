# WRONG-96: an open share page went on playing an erased voice

**Found by.** An independent tester, sanitizers.

**Symptom.** After an erasure and a seek, the page removed the singer's track, but its mix still had that voice.

**Cause.** The page loaded every revision's mix from one URL. Chromium's audio element reuses what the page has loaded from a URL, despite `Cache-Control: no-store`.

**Fix.** Mixes and stems accept the parameter `cache_key`, which changes nothing in the response. The page sets it to `manifest_revision`. `revision` would not do, because an erasure changes existing revisions.

**Cost.** A new parameter. During a rolling upgrade behind a load balancer, an older coordinator answers it with 400, and the page retries.

**Tests.** `checkErasedSinger` in `tests/system/share_test.js`, and `tests/repro/api/share_page_plays_erased_voice.py`, which measures the played audio.
