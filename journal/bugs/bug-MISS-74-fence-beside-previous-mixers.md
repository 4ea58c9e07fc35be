# MISS-74: without etcd, saving did not resume beside standbys of f00763d

**Found by.** An independent tester, live audio.

**Symptom.** In a rolling upgrade with etcd down, an upgraded primary was cut from its standbys for 0.7 s. It saved nothing until etcd returned (L10, O19).

**Cause.** The first fence of [LOSS-33](bug-LOSS-33-former-primary-saves.md) ended only on a reply that mixers of f00763d do not give.

**Fix and cost.** That entry's save lease, which two stores and a standby's answer renew in such a cluster. Stores are upgraded before the mixers.

**Tests.** `SaveFenceTest.SavingResumesWithoutEtcdWhenStandbysOfThePreviousReleaseReturn`, `tests/repro/history/fence_stays_beside_previous_mixers.py`.
