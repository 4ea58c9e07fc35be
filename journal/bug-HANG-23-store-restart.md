# HANG-23: with one store down, restarting a second stops their groups (open)

**Found by.** The developers, by reading the code. [The other half](bug-HANG-23-control-plane-overload.md) of this id is the control plane's.

**Symptom.** The groups' reads, seals and saves wait until the first store has been silent for 15 s, or for 5 minutes if no mixer saw the second before its restart.
That is the limit of S14, and no frame is lost.

**Cause.** The restarted store cannot know that its disk is intact. A mixer that is cut off, or the silent store, may hold the only mark that shows a rollback.

**Not fixed.** Any shorter wait admits more of [LOSS-7](bug-LOSS-7-hidden-rollback.md#what-remains-and-why): a run in which the witness returns just after the wait looks, until
then, like one without a rollback. `absent_timeout_s` and `lost_timeout_s` set the trade. Saves could resume at once only by counting the restarted store before its comparison, which S13 forbids. The mixers
hold 60 s of frames and the clients the rest.

**Tests.** `Trust.KnownIssueRestartBesideADeadStoreMakesTakesUnavailable` is the expected failure, and
`RestartWithAPeerGoneForGoodWaitsUntilItIsAbsentOrWithoutMixersUntilItIsLost` checks both limits.
