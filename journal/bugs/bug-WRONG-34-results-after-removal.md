# WRONG-34: results after a removal were not the documented ones

**Found by.** Independent testers, clients and privacy

**Symptom.** A revoked ticket gave `CUCKOO_PERMISSION_DENIED`, and so did `ENDED` for a singer who lost frames to a
removal.

**Cause.** The API's 403 was passed through, and the reason for the end took precedence over the loss.

**Fix.** libcuckoo reports the revocation, which it knows by its message, as `CUCKOO_UNAUTHENTICATED`. A loss of the
session's own frames makes the result `CUCKOO_DATA_LOSS`; the message has both causes.

**Cost.** That message is now part of the protocol.

**Tests.** `RealProcessLibraryTest.ReportsARevokedTicket`, `EventQueueTest.EndAfterAnAbandonedFrameIsDataLoss`,
`tests/repro/client/result_codes_after_removal.py`, `tests/repro/privacy/revoked_ticket_result_code.py`.
