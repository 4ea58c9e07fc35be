# WRONG-362: a loss that a client found was forgotten if the client ended otherwise

**Found by.** Independent tester, clients

**Symptom.** A client that never joined gave up 187 refused frames of an earlier page. `leave()` resolved, and a later `uploadSpool()` succeeded.

**Cause.** A loss lived only in the memory of the run that found it, and only a session's end reported it. A closed tab, a denied microphone and `cuckoo_destroy_client` lost it too.

**Fix.** A client's spool writes each loss to a log of its own, before it removes the take's log. The next run counts it as its own. The log is removed once the app has received the loss, from the end of a session or from an upload.

**Cost.** Two new fields in a checkpoint; an earlier release deletes such a log. An app that is killed just after a report gets it again. `ended` of a client that never joined is still null.

**Tests.** `SpoolTest.AClientsLossCountsInEachRunUntilItIsAcknowledged`, `AnUploadReportsTheUnknownEndThatAClientFound`.
