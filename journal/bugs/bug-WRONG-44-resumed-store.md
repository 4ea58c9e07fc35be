# WRONG-44: A frozen store that had been replaced resumed as verified

## Found by

An independent tester, operator's tools.

## Symptom

A frozen store was replaced under its id on another machine, and then resumed. With a peer down, a finished take got
404, and a deleted take and an erased user returned (`tests/repro/operator/resumed_store_displaces_replacement.py`).

## Cause

A process that never restarted stayed verified, and its next report moved the map's address back to it.

## Fix

A report is a compare-and-swap. A store that finds another process's report starts a new incarnation before it reports,
and is damaged because it lacks that report's write mark. So does a verified store that is shown the mark of an
incarnation that its disk does not know.

## Cost

One read of etcd after each failed report. While two processes with one id run, neither becomes verified.

## Tests

`Trust.FrozenStoreThatWasReplacedUnderItsIdIsDamagedWhenItResumes`.

## A replacement at the same address

The resumed store could then answer until the first poll or probe showed it the mark. After a gap of 2 s in its requests, `RequestGate` now holds its
answers until it has read its report from etcd, or for 2 s, in which a peer's poll shows the mark. Appends are not held. That costs one read of etcd
after each pause or partition, and 2 s while etcd is down. `Trust.StoreThatResumesAtItsReplacementsAddressGivesNoOldAnswer` fails without it.

## A store that reaches nobody but the reader

It cannot tell a replacement from a mere pause, and a machine whose monotonic clock stopped with it sees no gap at all. So the reader decides. The placement map lists each store's
[rebuild version](bug-HANG-45-stale-mark-after-restart.md), each answer has the store's own, and reads, listings and seals count a lower one as damaged. That costs about two updates of the map for each
rebuild, and no round trip. The last case of the test above fails without it.

## A reader with an old map

A read now names its map's version. A replica whose map lists a later rebuild refuses it, and the reader fetches that map and retries. That delays reads by 100 ms
while such a map spreads. `Trust.ReaderWithAnOldMapLearnsOfAReplacementFromAnotherReplica` fails without it.

## A replica with an old map too

That replica has polled the replacement. It now remembers each peer's rebuild version and last 16 replaced incarnations, and sends them with its answers to reads and lists. The reader counts a replaced store as damaged.
Polls have the incarnations too, and a store that finds its own starts a comparison. The rebuild version alone would not do: a damaged store shows no mark, and a copied disk keeps its version.
`Trust.ReplicaWithAnOldMapRevealsAReplacementThatItHasPolled` fails without that.

It costs up to 150 bytes per peer in each answer. A read during which a replica answers and then restarts can need the third replica, or a retry. The first attempt applied the rule to fences too, and delayed a seal in
`Fault.SealKeepsFramesAcknowledgedByAStoreWipedBetweenTheTwoFences`. A sealer needs no such help, because it reaches etcd and polls the replicas itself.

## What remains

**No fix is possible** if neither the reader nor the other replica has heard of the replacement (`Trust.KnownIssueReplacedStoreGivesAnOldAnswerIfNoReachableNodeKnowsOfTheReplacement`). The three then have the same state as after a mere pause,
in which they must answer without etcd and the third store (S10). An empty disk is rebuilt only from both peers, so that takes a copied disk, or a replica whose own polls of the replacement all failed.
The replica also forgets a copied disk's predecessor when it restarts itself, or after 16 restarts of the replacement.

## Outcome

Fixed by process numbers, which replace all of the above; see [the quorum rule without exceptions](../take-store-quorum-without-exceptions.md). Tests: `Trust.ReplacementOnACopiedDiskAcknowledgesNothingUntilBothPeersKnowOfIt` and `Trust.AcknowledgementOfAReplacedProcessDoesNotCount`.
