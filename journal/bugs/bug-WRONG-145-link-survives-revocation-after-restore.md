# WRONG-145: a link survives `revokes_all` after a restore

**Symptom.** The bucket is down, so a `revokes_all` gets 504 and reaches only the stores. A link is created. The cluster is lost and restored from the bucket. The repeated `revokes_all` succeeds, and that link still works. Found by reading, and reproduced on real nodes.

**Cause.** The link carried generation 1, which only the stores had. The restored take had generation 0, so the revocation started generation 1 again.

**Fix.** A link is signed only with a generation that the bucket has: `confirm_link_generation` writes it first. Generation 0 needs no write, so only takes that had a `revokes_all` pay for it, and get 503 for a new link while the bucket is down.
Refusing links of a generation above the take's does not help, because the next revocation makes them valid. Generations from the wall clock would depend on that clock.

**Test.** `test_revocation_of_all_links_covers_those_from_before_a_restore` in `tests/regression/test_archive.py`.
