# LOSS-180: a store that returns without a quorum never learns of a take (fixed)

**Found by.** Comparing the fix of [LOSS-136](bug-LOSS-136-take-known-to-no-store.md) with the limit that it declared.

**Symptom.** A take begins while two stores are down and the third is cut off. The third returns, and later the mixers and etcd's data are lost. No store knows the take, so its singers cannot upload (simulated).

**Cause.** Without a quorum, a description was sent once, to the replicas that answered at that moment.

**Fix.** It is sent every second until one replica has it. That also covers a lost request, and an outage that the mixer notices after the take's start.

**Not covered.** A store that has restarted accepts nothing until a verified peer or two peers have answered it. So it does not help while it is not ready.

**Test.** `Fault.TakeThatBeganWithoutStoresReachesOneThatReturnsWithoutAQuorum`.
