# Revisions of a take

## Problem

A seal was final. Replicas refused chunks after the fence, and deleted those that the manifest did not list. So a phone that
was offline over the song's end lost its frames, and every wrong guess about a quorum became a permanent loss: the replica with
the only copy deleted it on its return. `is_complete` was the mixer's opinion, which nothing compared with the stored frames.

The options below were compared by reasoning unless they have numbers. Only the chosen ones were built.

## How late data enters

| Option | Outcome |
|---|---|
| A separate "amend" request that rewrites the manifest before it answers | The upload would need etcd, and a returning replica would need a second path |
| Ordinary appends, accepted in any state, and a sweep that seals again (chosen) | Phones, mixers and replicas share one path. A declaration is one more blob. The fence no longer protects anything, so its confirmation round was removed |

## What a revision number counts

Erasure used to raise the number. Erasures merge without consensus, so "seals plus erasures" gives one number to different
contents. The number now counts only seals that changed what a reader sees, and the API's older `manifest_revision` adds the
erasures. A chunk that only repeats known frames is common after a failover. Deleting it would need proof that a quorum has its frames,
so it gets a new manifest under the same number instead.

Of two payloads for one position, reads kept the one that sorts first, which would let an upload change a published frame. The
manifest now records which seal added each chunk, and the earlier one wins.

## What is declared

- The first plan reused the stem's streaming SHA-256, at no cost to the store. A phone cannot checkpoint that hash across a kill, so
  declarations carry a sum of per-frame hashes. That costs the sealing replica 159 to 169 ns per 160-byte frame (measured, the
  hash alone, three runs on a busy AMD EPYC VM). The append path is unchanged.
- The writer declares chunk keys, not frame ranges: 24 bytes per chunk, and no work per frame.

## How the feed learns of a revision

The feed's cursor is an etcd revision of one watch, on the rooms' prefix, and the room's record may be gone. One shared key
would serialize all revisions, and a put after the commit could be repeated or lost. The seal's compare-and-swap now also creates
a key under that prefix, and the cleanup deletes it. A deletion happens once, and only after the revision is readable.

## What the checks found

- Spin: a revision could drop a chunk of the previous one, when one holder was wiped and the other written off. The code had
  passed 60 random seeds. A revision now waits for such a chunk.
- Reading the hand-off: a former replica listed only the chunks outside its own manifest. If that manifest had lost to another, its
  chunks were deleted unseen. The listing is now relative to the merged state.
- Two rules are needed only since a take has several seals, and the model fails without either: the seal key is deleted by
  compare-and-swap, and a read writes a revision back that only one replica has.

The first model had 395,000 states without any fault, and two sealers did not finish in 100 s. Merging the replicas' polls into one
step, delaying repair until the faults end, and dropping the history of revisions gave 3.3 million states for two chunks with a disk fault.
All faults at once on one chunk took 9.6 million states and 67 s, so CI runs five smaller combinations.

## Left open

- A revision number can name two contents if etcd loses its data during a seal. Closing that needs consensus among the replicas.
- Each revision hashes the whole take again, and keeps its manifest.
- The model has no placement moves and no erasure.
