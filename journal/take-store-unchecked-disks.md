# An unchecked disk does not vote

This replaces "An empty replacement beside an unverified survivor" in [take-store-quorum-without-exceptions.md](take-store-quorum-without-exceptions.md).

## Problem

Seven finds on real processes had one cause (WRONG-184, LOSS-218 to LOSS-222, WRONG-255). Where the stores could not know whether their disks were current, they served, and
raised an alert or wrote a log line. The premise was that a group must come back from a restart of all its stores without etcd. The brief does not promise that.

## The rule

A store starts as empty. Two verified peers make it verified, and a matching report in etcd makes it recovering. A quorum is two verified stores, or three of which none is empty.
Everything else waits for an operator, whose word names the loss.

That removed `is_rolled_back`, `is_disk_unchecked`, the quorum of unchecked disks, the unproven groups, their timer, two metrics and two alerts. A store no longer goes back from verified to empty when a report comes late.

## Options

None was measured; these are arguments, and the planted faults of [disk_check.pml](../models/disk_check.pml).

| Question | Chosen | Rejected, and why |
|---|---|---|
| An empty store beside a restarted one | Wait | Trust the second store's report: it lags for as long as that store is cut off from etcd (`QUORUM_HAS_EMPTY_STORE`). Have each report carry the peers' versions: that only shortens the lag |
| Reports at a recovery | Kept, and marked as confirming nothing | Deleting them loses the evidence of an older disk. Keeping them unchanged lets a restored etcd confirm equally old disks (`LOST_REPORT_CONFIRMS`) |
| A second restart before the check | The disk keeps the version of the first | The new process number would pass any report (`RESTART_RENEWS_VERSION`) |
| The operator's word | A file with an id: a hash of the store, etcd's incarnation and the process number in its report | An empty file speaks at each restore (`FLAG_NAMES_NO_LOSS`). Its modification time does not survive `cp -r`. A flag of `cluster recover` covers only the loss of etcd |
| The empty file of the earlier runbook | It names a store's first loss, by the report | Refusing it would break every existing procedure. It speaks once. If it is copied into a backup and then deleted unused, that once is the restore |
| A leftover `retire-former-disks` | The store deletes it before it records a loss | Ids in the file: the operator would have to list every store's loss. Deleting it at the start misses a file that was created long before a restart |
| The order of two losses of one store (MISS-183) | etcd's incarnation and revision | Process numbers start again when all disks and the reports are lost |

## Cost

- After two or three stores of a group restart, its saves and reads wait for etcd. Rooms sing on, and the apps keep their frames.
- An operator must act after a power loss that one disk does not survive, when a store is replaced beside a restarted one, and when stores restart around a loss of etcd. Erasures are then incomplete until the former disks are retired.
- A restart beside two verified peers is unchanged.

## The limit

Take a run in which all stores lose power at time T. In a second run they are cut off from etcd before T, save more, and start on copies from T. Every disk and every key is the same in both.
The model fails with `MAX_HIDDEN_COUNT=2`, and passes with one such store beside other faults. Only a wait for an operator after every power loss would close it.

## Wrong guesses

- The loss id first used the newest version that the store knew. A peer can know a later one than the report has, so the id changed at the very restart that was to use it. It now uses the report's, and is offered only once the report is up to date.
- A store without groups was verified at once, which cleared its unchecked version although its map could be as old as its disk. It now waits for etcd's map.
- A peer told a store of a newer disk only in its own next poll, up to 400 ms after the store had begun to answer. The answer to the store's first poll now has it.
- The first model let all three stores restart four times, and exceeded 2 GB. It now has three starts of the two stores with the write, or two with an operator: 1.5 and 2.5 million states.
