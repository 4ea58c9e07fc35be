# LOSS-39: the stores renewed the lease of a primary whose successor ran f00763d

**Found by.** An independent tester of the fixes, mixer.

**Symptom.** In a rolling upgrade, a primary, the stores and a singer were cut off. About 480 acknowledged frames were not in the take.

**Cause.** The [save lease](bug-LOSS-33-former-primary-saves.md). Such a successor tells the stores nothing.

**Fix and cost.** While a peer is of an earlier release, a lease without etcd needs two stores, a standby's answer (at first its heartbeats: [LOSS-40](bug-LOSS-40-lease-renewed-by-other-rooms-heartbeats.md)) and half of the peers. A last mixer then saves nothing without etcd, and two cut-off mixers are not stopped.

**Tests.** `SaveFenceTest.CutOffPrimarySavesNothingAfterAMuteByThePreviousRelease`, `SaveFenceTest.ExpectedFailureMiss70LastMixerBesideThePreviousRelease` for the cost,
`tests/repro/history/lease_beside_previous_successor.py`.
