# The archive and old disks

## Problem

After a rollback of all three disks, the stores served an older revision than the bucket's, and an erasure of a take that was not yet copied was undone.
Ten cases in `tests/archive/rollback_test.cpp` failed, and showed more of the kind: a room's list omitted archived takes, a take that was open on the old disks was
sealed as another revision 1, and two revisions 2 then blocked the move for good. Markers could not be removed for the same reason: without one, a single old disk is a rollback of all three.

The random test had been loosened to accept frames that stayed on a store. That hid a real gap. A chunk outside the last seal's quorum was kept for ever and made no revision,
although the design says that a seal never discards. The test also never erased the user who uploaded.

## Rules

1. **The bucket outranks the stores.** A take of which it has a revision that they lack, or another one under the same number, has moved.
2. **A store drops only the chunks that a marker lists, and an archiver merges the others into the bucket.** So rule 1 loses nothing: its marker lists none.
3. **An erasure succeeds only once the bucket has every removal of the stores**, and a second round finds no take.
4. **Each group records the end of its newest expired take.** A read of a take that started before that time needs the bucket. This compares the take's own times, so a wrong clock only expires a state early.
   [A room's registration](bugs/bug-WRONG-112-slow-clocks-hide-rollback.md) has since replaced this comparison, and that with a store's restart.

## Options

These were rejected on paper.

| For | Option | Against |
|---|---|---|
| 1 | List the bucket for every read | Every read would fail in an outage, and pay a request |
| 2 | A flag for a superseded take, and a merge of whole stems | A second path beside that of late chunks |
| 3 | Write a tombstone for each take that the erasure finds | After a failed erasure or deletion, the stores no longer list the take, so the repetition finds nothing |
| 3 | One record per user, with a time | Keeps the user's hash for good, and a wrong clock erases later takes. It would also cover a newer disk that returns after an erasure on rolled-back ones, which [now waits for an operator](bugs/bug-WRONG-111-abandoned-disk-returns-erased-user.md) |
| 4 | The time in the disk's identity, spread by polls | New code for rebuilds and moves. As the state of an unused take id, it travels like any other |

## Wrong guesses

- A room's list first trusted the stores only while the room had a record in etcd. The whole-system simulator failed 11 of 300 seeds: closed rooms could not be listed in an outage. A take's first tick gives the room's start without etcd, once the 10 s at which a room's clock starts are added (seed 1000 with an outage of a day).
- The model showed that one round of an erasure misses a rollback between its steps, and that a check after it misses a take that has moved meanwhile.
  Writing it showed that an archiver, paused across a rollback, compared only the number of the final revision.
- An old disk can return a state whose chunks no replica has any more. Reads gave `data_loss` although the bucket had the take (seed 710).
- Each replica expires states by its own timer, so comparisons would copy them back and forth. They skip expired ones.
- The tests' reader was meant to archive nothing, but took all groups while no coordinator ran. That made the first test of the erasure pass.
- Rule 4 compared a take's own times only for markers. A tombstone had the coordinator's time, so with that clock a minute behind, one old disk brought a deleted take back after the expiry. It now has the latest time of the coordinator and the stores.
- "No replica has restarted" did not show that the disks are current: after a rollback of a group's three, moves copied their states to stores that had never restarted, and those served an erased user. Joining a group now counts as a restart.
- The queue of removals was added without a new version of the index's derived keys, so an erasure did not wait for the removals of an earlier version.
- A marker has no users, so an erasure missed a late chunk of a member whom the archive lacks, and called itself complete. Dropping such chunks could lose saved frames of a disk that returns, so erasures are incomplete while a store reports one.
- A check whose failure is ignored still waited for a silent bucket's timeout, so after one store's restart a take seemed to finish 30 s late (seed 710048). It now waits 1 s.
- The model's `is_kept` came to count any chunk on a store, readable or not, and no longer noticed a missing freeze. It does so now only after a rollback or a missed chunk.

## Evidence

Spin finds no error in seven configurations of up to 1.1 million states, and finds all 19 planted faults, in about 40 s of CPU.

The random test now also rolls back all disks, expires states, gives single replicas chunks, and ends with no frame and no state on any store. Seeds 100001 to 110000 lost nothing
and brought nothing back (simulated), as did 200001 to 201500 on later code. Seed 100147 failed the last check, because a state on one old disk waited for the next comparison; the test now waits for that.
