# LOSS-214: the lifecycle check passes a transition that removes objects

**Found by.** A review of the dependencies, shown on a mock.

**Symptom.** Takes move although a rule sends their objects to a cloud tier.

**Cause.** The check listed the harmful storage classes.

**Fix.** It lists the harmless ones, in `lifecycle_rules.cpp`. No real Ceph was run.

**Cost.** A transition to `INTELLIGENT_TIERING` is refused too, because its archive tiers cannot be seen with the documented permissions.

**Tests.** `LifecycleRules.AreRefusedOnlyIfTheyCanAffectAnArchivedObject`.
