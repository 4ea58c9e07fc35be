# HANG-450: each long stall of etcd makes more coordinators indexers (fixed)

**Found by.** Reading the code for HANG-294, and then a run with 200 coordinators.

**Symptom.** After two stalls, 22 coordinators watched every room and polled every mixer, until they exited.

**Cause.** Roles followed the order of the current registrations. When all leases expired, the nodes registered again one by one, and each coordinator that was briefly among the first three took the role.

**Fix.** A node's record keeps the revision of its run's first registration, and roles follow that once every coordinator has protocol revision 2. A further registration also leaves the roster alone, which every coordinator watches.

**Cost.** An indexer that returns after a partition has its role again while its index catches up. One that registers over two seconds later than the others is still replaced, so a long stall can add an indexer or two.

**Test.** `ManyCoordinatorsTest.IndexersKeepTheirRolesWhenEveryLeaseExpires`.
