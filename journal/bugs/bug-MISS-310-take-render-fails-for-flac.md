# MISS-310: `cuckoo take render` fails for a long FLAC file

**Found by.** A tester, on real processes.

**Symptom.** For a file of over 4 MiB that was not rendered yet: "the response has no Content-Range".

**Cause.** The command did not accept a range of a file whose size is `*`.

**Fix.** It goes on to the next range.

**Cost.** None.

**Tests.** `test_take_render_reads_a_flac_file_whose_size_is_not_known_yet` in `tests/regression/test_take_render.py`.
