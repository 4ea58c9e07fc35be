# WRONG-241: `check-restart` allowed a harmful restart, and refused a harmless one

**Found by.** A tester, on real processes.

**Symptom.** After one of three stores was drained and retired, it allowed a restart that stopped every group. Beside a drained and stopped fourth store, it failed for good. It also passed beside a full store.

**Cause.** It looked at the list of nodes and not at the placement map, and that list hid a retired store that was still a replica.

**Fix.** The status says for each store whether it `blocks_restarts`: it holds a group, and is down, catching up, unverified or full. A retired store is listed until it holds none. The answer is the same for every other store, so in a large cluster it can refuse until a dead store's groups have moved.

**Tests.** `test_restart_is_refused_while_a_retired_store_is_still_a_replica` and `test_restart_is_allowed_beside_a_stopped_store_without_groups`.
