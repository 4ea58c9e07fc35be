# WRONG-93: an open take was unknown between a loss of etcd and its seal

**Found by.** An independent tester, recorded histories. A review had suspected it.

**Symptom.** For 50 s, the take's read, link, upload and deletion got 404, and its room listed no take. Then the take appeared.

**Cause.** Only the room's record showed an open take, and a store's answer was the same for an open take and an unknown one.

**Fix.** The answer now tells them apart. If the room has no record, the coordinator asks the stores before it answers 404, and answers 503 for an open take. The room's list has the take as `saving`.

**Cost.** Two more quorum reads for such a 404, and one for the list of a room without a record. The list has `started_unix_ms` 0 for that take until its seal.

**Tests.** `TakeApiTest.OpenTakeIsNeverUnknownBetweenALossOfEtcdAndItsSeal` fails without the fix; `tests/repro/history/open_take_unknown_after_etcd_loss.py`.

**Rejected.** A `saving` view of the take would lack its singers, so an upload would get the 403 on which clients drop frames. A 503 for the list would hide the room's finished takes.
