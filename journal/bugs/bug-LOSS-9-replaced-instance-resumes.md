# LOSS-9: a replaced run resumed, and locked its successor out

**Found by.** Independent testers: clients, mixers, request history and guards

**Symptom.** A suspended phone that a tablet had replaced woke up after the tablet's seat had timed out. It got the
seat, and the tablet's frames were refused.

**Cause.** The room compared a resumption only with a seated member, and with its last 64 events.

**Fix.** The record lists the runs whose seat timed out, and those that left or were replaced or removed
(`former_instances.cpp`). Only the user's newest run resumes. The entries are hashes of the user id and the instance id:
members see each other's instance ids and could copy one, and the record must not keep an erased user's id.

**Cost.** Up to 256 entries in each list, about 9 KB in all.

**Tests.** `InstanceTest.OnlyTheNewestInstanceResumes`, `InstanceTest.CopiedInstanceIdDoesNotEndAnotherUsersInstance`,
`tests/repro/client/replaced_client_resumes.py`, `tests/repro/privacy/replaced_instance_resumes.py`.

**Rejected and remaining.** Requiring an entry for every resumption would refuse seats that timed out before an upgrade.
A run that neither list has is admitted, unless its user has a newer one.
