# WRONG-92: an overloaded coordinator refused rooms without a reason in the status

**Found by.** Reading the code, and an independent tester, recorded histories.

**Symptom.** With a backlog of commands, new rooms got `no_capacity` while `refusal_reason` was empty (O9).

**Cause.** The status knew only the mixers' and etcd's reasons.

**Fix.** It also reports the overload of the coordinator that answers. That is always an indexer, so an overload of another coordinator alone shows only in
`cuckoo_coordinator_overloaded`; the cluster then still admits rooms.

**Cost.** None.

**Test.** `StatusTest.RefusalReasonNamesAnOverloadedCoordinator`.
