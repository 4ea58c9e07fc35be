# LOSS-29: small uploads of a long backlog exceeded the chunk quota

**Found by.** Independent tester, clients, by reading. It was not shown on real processes.

**Symptom.** A backlog of over 55 minutes of one take, uploaded beside live audio on a slow link, needs more than the 16,384
chunks that LOSS-5 allows a member. The rest would get 429 for good.

**Cause.** A paced request had 10 frames, and each request is a chunk.

**Fix.** A paced request has at least 1/2,048 of the take's backlog. The first version applied that to every request, and
a tester showed that a short `cuckoo_upload_spool` on a slow link then saved nothing.

**Cost.** With over 7 minutes of backlog, paced requests are larger and rarer: 14 kB at one hour.

**Tests.** `SpoolTest.APacedUploadOfALongBacklogStaysWithinTheStoresChunkQuota`,
`SpoolTest.TheFirstUnpacedRequestOfALongBacklogIsSmall`, `tests/repro/client/long_backlog_stalls_short_uploads.py`.
