# WRONG-184: a rollback of all three replicas goes unnoticed without etcd

**Found by.** The work on [WRONG-112](bug-WRONG-112-slow-clocks-hide-rollback.md), which covers this case only with an archive.

**Symptom.** All three stores start on copies from before an erasure, while none reaches etcd. They verify each other and serve the erased user, also after etcd has returned (simulated). Nothing tells the operator.

**Cause.** Three restarted replicas are a quorum. Only their last reports in etcd show newer disks, and a store that was already verified ignored its report and overwrote it.

**First fix.** A store keeps its disk's version from a start until its report or a quorum of checked peers has confirmed it, and writes no report before then. While it serves so,
it logs a warning and raises `CuckooStoreDiskUnchecked`. A newer report makes it empty, even if it was verified. Three details each keep the evidence:

- The version is on the disk, because a second restart would otherwise have a higher process number than the report.
- A store that its report made empty counts only checked peers. Otherwise the first to reach etcd would be verified again by the other two, and so on in turn.
- An empty store's report repeats the previous version, so a second restore of the same copies is detected too.

| Rejected option | Against |
|---|---|
| Three restarted replicas wait for their reports | The design requires the comparison to work without etcd, and `Fault.SavingAndReadingContinueWithoutEtcdAcrossRestarts` asserts it. It would also change the readers' quorum |
| Every late report that is newer makes the store empty | Two rollbacks, each repaired by verified peers during one outage of etcd, would stop the group |

**What remained.** Until two of the stores reach etcd, they serve the older data, and only the log and the alert say that this is possible; the answers do not. Waiting would close that, at the cost of the requirement above.
A store that copies from them meanwhile, after a wipe or a move, keeps the older data, and two of those are a quorum. If etcd has lost the reports, nothing can tell, and each store logs that.
The Spin models have neither reports nor more than one disk fault, and are unchanged.

A review found, by reading only, that a loss which is accepted without etcd must be accepted again if the stores restart once more before etcd returns.

**Tests of the first fix.** `RestartWithoutEtcd.*`. `RollbackOfEveryDiskUndoesNoErasure` is the expected failure of what remains, which is no limit: its premise is availability.
Simulated, on seeds from 190000001: 70 of `LoseNoSavedFrameInLongOutages`, 30 of `LoseNoSavedFrame` and 200 whole-system seeds passed.

**Second fix.** A tester showed that two older disks sufficed, and that three answered for up to 240 ms although etcd ran, before they had read their reports. The rejected option was the right one:
a restarted store counts as empty until its report or two verified peers confirm it. [The rule and its cost](../take-store-unchecked-disks.md). `UncheckedDisk.*` replaces `RestartWithoutEtcd.*`, and reads from the first 10 ms of each start.
