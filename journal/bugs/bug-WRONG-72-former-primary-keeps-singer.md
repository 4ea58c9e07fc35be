# WRONG-72: a singer stayed on a primary that had been replaced

**Found by.** An independent tester, failover.

**Symptom.** Five of six mixers were cut from the cluster for 18 s. 14 s after that, a seek got 200 and never reached the room's singer, in 3 of 6 runs. The new
primary later stopped the take.

**Cause.** A primary read its record only before a write. The one notice of its replacement was lost in the partition, and once it had etcd again, its
members stopped asking a coordinator.

**Fix.** A mixer that regains etcd, or has a new lease, reads the record of each room of which it is the primary. It gives up a room that has a later
epoch or is gone, and the members then rejoin.

**Cost.** One read per room after each outage or election of etcd, with one read in flight per mixer. Such members hear no mix until they have rejoined.

**Tests.** `SingingRoom.MembersLeaveAReplacedPrimaryThatRegainsEtcd`, `tests/repro/history/former_primary_keeps_singer.py`.
