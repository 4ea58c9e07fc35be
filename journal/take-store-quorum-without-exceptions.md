# A restarted store never skips a replica

This replaces "Seeing a rollback" in [take-store-trust.md](take-store-trust.md).

## Problem

A restarted store could be verified without a silent third replica, after 15 s or 5 minutes. If its own disk was an older one, it then
hid writes that only the silent store still had (LOSS-7, WRONG-1, WRONG-2, WRONG-97). Three rounds of witnesses made that rarer: write marks
at mixers, in etcd and on every store outside the group, rebuild versions, peer histories and a revision floor. They caused WRONG-95 and
MISS-62, and the Spin model needed an exemption. The premise was a promise of availability that the brief does not make.

A restart also took 98 s per million takes, because it fetched every state in pages of 512, each with a commit of 50 ms.

## The rule

A quorum is two verified replicas, or all three with at most one empty. `take_store.pml` passes without an exemption. It fails in five cases,
and `group_trust.pml` in one, with `COMPARISON_SKIPS_SILENT_STORE`. `seal_order.pml` has no trust, and is unchanged.

The cost: with one store down and a second restarted, their groups wait for an operator. An alert and `cuckoo status` name the store.

## A replaced process (WRONG-44)

| Option | Outcome |
|---|---|
| No read without a current lease in etcd | Reads must work without etcd |
| A new id for each replacement | An empty store with the old id is what ends a wait |
| Keep marks between peers, rebuild versions and histories | Three kinds of number, in memory only, and writes were never checked |
| Process numbers (chosen) | One number, on the peers' disks, checked for reads and writes |

The rule makes this possible: a replacement now needs both peers, so both have heard of it.

**Wrong guess:** that the 5 s before a verification could stay. Two recorded whole-system seeds restart a store and lose another for good 0.2 and
0.35 s later, and then waited for ever. The 5 s existed so that an acknowledgement from before a wipe would expire, but process numbers void it
at once. A store beside two verified peers is now verified after its first comparison, and both seeds pass unchanged. A store that has just joined
counts before any peer has polled it, so the map lists its first number.

## An empty replacement beside an unverified survivor

The quorum is then right only if the survivor's disk has lost nothing, and an intact disk looks like a restored one.

| Option | Outcome |
|---|---|
| Always wait for `accept-data-loss` | A power loss that one disk does not survive would need it too, and the operator knows no more than the stores |
| Continue silently | Two disk faults would lose frames without a message |
| Wait if a peer or etcd has seen a newer disk, and otherwise continue with an alert (chosen) | The comparison of two numbers can only make a group wait. The former disk restores the frames under a new id |

Such a quorum still waits 5 s, for those witnesses. A torn index log does not count as a loss: after a power loss, all three can have one.
Two restored backups in one group now need `accept-data-loss`.

## Digests

Each state write updates the count and the exclusive or of hashes of three ranges, the first 1, 2 and 3 bytes of the room id. Digests that are computed on demand
would still read every state, and a cursor into a change log is wrong after a rollback. Open and unrevised takes are listed once, which also ends the
quadratic scan over tombstones. Earlier versions write a mark with each commit, so a mark on the disk shows that the digests are outdated.

`store_benchmark DIR restart 1000000`, measured in one run on 4 cores of a loaded machine: a store is ready 0.24 to 0.31 s after a power loss, and its report in etcd shows it as
verified after 1.75 to 1.79 s (before: 98 s). After a power loss of all three that takes 5.8 s. Peak memory is 74 MB (before: 59).

## Found on the way

- A list could show a deletion that one replica had, beside a replica that had missed the seal. That needs no rollback, so the rule did not close it. A store now copies
  its unconfirmed removals to a second replica before it answers a list.
- A store that was verified under an old map, without etcd, counted as verified in groups that only the current map gave it. It now compares itself again.
- `damaged-*` was deleted after a peer's restart unless a mark revealed a rollback. That was the same guess, and could delete a last copy.
  It is now deleted only after a comparison with peers that were verified throughout.

## Random faults

Simulated, on seeds that had never run: 161 of `LoseNoSavedFrame`, 625 of `LoseNoSavedFrameInLongOutages`, 120 whole-system seeds and 12 with
`--store-outages`. None failed. The generator no longer loses a store for good just after another has restarted: an operator repairs or replaces it after 40 s.

## A wipe between the two acknowledgements of an append

Once writers read the capture fences first, `StoreWipedBetweenTheTwoAcknowledgementsFetchesTheChunkAgain` wiped the store before any append, and it was rewritten to test that read. It is back, with its 3 s delay and its 1 s limit. It holds one answer so that exactly one disk has the chunk at the wipe, asserts that, and runs 8 seeds.

No frame was reported as saved with one copy; with the comparison of process numbers removed, the test shows that loss. But it missed the 1 s limit: after it discarded the first acknowledgement, the writer waited for the third call's timeout of 5 s. It now retries at once, one time per chunk. The read of the fences still waits for its third call.

## Found by an independent test

- A comparison lists the open and the unrevised takes. A store that heard of a seal before it had the manifest listed the take as neither, so a wiped peer was verified without
  a saved late chunk. Such a take is now marked unrevised (`Comparison.CopiesALateChunkFromAPeerThatLacksTheManifest`). The model copies all chunks in one step, and so could not show it.
- The peers of a store with `damaged-*` had to be verified since its latest incarnation. A second process under its id starts another one, after which the directory was deleted although a peer
  had restarted during the rebuild. The time of the quarantine now counts (`Removal.LaterComparisonOfTheSameProcessDeletesNoQuarantinedFiles`).
- That decision was made at the next report, after the check of the files and a further poll. A peer's restart up to 1 s after the quarantine (simulated) therefore kept the directory for good, although the
  comparison had ended. It is now made, and synced, as the comparison ends, unless a group has moved meanwhile (`Removal.RestartKeepsQuarantinedFilesOnlyBeforeTheComparisonWithVerifiedPeers`).
- The checker allowed a restarted store 5 s in which it needed both peers. Beside verified peers it now allows 0.5 s, as the seed generator does.
