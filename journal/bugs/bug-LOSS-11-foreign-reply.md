# LOSS-11: any JSON object with a 2xx status emptied the spool

**Found by.** Independent tester, clients

**Symptom.** A proxy answered an upload with 200 and `{"status": "maintenance"}`. The client counted 256 frames as saved
and deleted them.

**Cause.** Unknown fields are ignored, and an `UploadResponse` of default values means that everything was saved.
Commands, joins and the backend's calls had the same mistake.

**Fix.** `CoordinatorPool` requires the first field that a coordinator always writes for the expected message, which for
an upload is `refused_ranges`. A 2xx response without it is an attempt of unknown outcome, so the call also moves on to
the next coordinator.

**Cost.** JSON responses are parsed twice. There is no protocol change.

**Tests.** `CoordinatorPoolTest.SuccessStatusWithAForeignBodyIsAnUnknownOutcome`,
`CoordinatorPoolTest.MovesPastAnOriginThatAnswersWithAForeignBody`,
`tests/repro/client/upload_accepts_foreign_reply.py`.

**Rejected and remaining.** A new confirmation field would have made new clients fail against older coordinators.
