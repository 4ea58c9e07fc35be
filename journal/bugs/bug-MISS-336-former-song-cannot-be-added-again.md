# MISS-336: a loud song of release 0.2.0 cannot be repaired by adding its file again (open)

**Found by.** An independent tester of the fix of WRONG-238, which caused it.

**Symptom.** The file gets another id, so a damaged or deleted track stays so, and the renditions of its takes fail or lack the backing.

**Cause.** A song's id is the hash of its track, and such a file is no longer clipped.

**Why it stays.** Only the former conversion reproduces the former track, and it is the bug. The fix left to try is a lookup from the uploaded file's hash to the former id, with a new track under that id. The entries of 0.2.0 have no such hash.
