# MISS-325: `cuckoo user erase` named causes that did not apply (fixed)

**Found by.** A tester who followed the documents as a newcomer.

**Symptom.** For a user with a seat, the error named an open take and advised deleting a `damaged-*` directory, which can be a last copy.

**Cause.** The API's answer had no reason, so the command printed a fixed text.

**Fix.** The answer has `remaining_copies`, whose messages the command prints.

**Cost.** None.

**Tests.** `RemovalApiTest.ErasureNamesAStoreThatIsDown`, and `test_erase_command_names_only_the_seat` in `tests/regression/test_erasure.py`.
