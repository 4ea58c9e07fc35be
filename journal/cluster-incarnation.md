# Only an operator creates a cluster or replaces its etcd

**Problem.** Nodes inferred whether an empty or older etcd meant a new cluster, a loss or a restore, and repaired it by themselves. Each inference
had a timer (1.5 s, 5 s, 6 s, 100 ms) or a witness (marker files, map ancestry, the indexers' former copies), and each had a known wrong
answer: WRONG-6, WRONG-38, WRONG-77 and WRONG-82.

**Rule.** A node uses etcd only while it holds the node's cluster with all that the node has seen of it. Otherwise etcd counts as down, a state that
every caller already handles. One class, `EtcdGuard`, enforces that below all other code. [docs/etcd.md](../docs/etcd.md#incarnations) has the protocol.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Keeping incarnations apart | A condition on every write, and a revision check on every answer | A key prefix per incarnation. A node that had missed the recovery would read "not found" and commit seals in the old prefix. Old room records would also stay |
| The condition's key | One key per random incarnation id | The record's own revision: two recoveries into empty etcds give it the same one |
| Noticing a restore after all nodes stopped | The revision of the store's own report, kept on its disk | etcd's revision alone. Restarted coordinators raise a backup's by their heartbeats, past every store's within minutes (`NodesThatAllRestartedWaitForTheStoresAndThenForTheRecovery`). etcd's own cluster id survives a restored disk |
| Who waits for the stores | A coordinator after its start or an outage of etcd, for answers that rest on etcd alone | Every etcd call of every node. Commands of singing rooms would then depend on the stores after each change of etcd's leader |
| What `init` writes | Only the record. The stores write the first map | The map too. `init` would need three running stores, and a second copy of the controller's logic |
| How `recover` reaches the stores | Through etcd | Directly. It would need their addresses, which were in etcd, and the cluster secret |
| Three stores restored from old backups | The operator names every store with data | A quorum alone, which those three form under their old map |
| A backup's rooms | All end | Continuing them, which needed the skip of 65,536 and had four open cases |

## What the model found

[cluster_incarnation.pml](../models/cluster_incarnation.pml) failed on the first design, in which the new incarnation was the highest known plus one.
A recovery that no store had recorded could take number 3, and the next one, after another loss, number 2. A backup of the first then passed for the newest.
So the stores record the number before the incarnation begins, as in the first phase of Paxos. A random id tells equal numbers apart, which rolled-back disks can still cause.
The corrected model has 2.9 million states, and each of seven planted faults fails.

## Wrong guesses

- Any take on the stores above the record's sequence was taken for proof of a backup. A capture fence precedes its commit, so it can name a take that never began. Only a take with a singer counts (found by reading; no test).
- A store first promised only "no less". A second recovery through stores that had missed the first then repeated its number, and a mixer that had seen the first stopped the cluster again. A new recovery now gets a higher one.
- Confirming etcd only on a request made a coordinator that was later cut from the stores refuse the event feed (`ErasureTest.UnavailableMeansNoEffect`). It now confirms as soon as it is connected.
- Confirming only for room lists, events and erasures missed `GET /v1/rooms/ID`, which showed a closed room's record from the backup. All record reads behind the API now wait.

## Costs

- The code under src/ grew by 725 lines without tests: 918 were deleted, and the guard, the two commands and the confirmation added 1,643.
- One comparison in each etcd transaction, and one more watch per node. Not measured.
- A lost room is not placed again while its stores lack a quorum. It used to be, after 100 ms.
- A coordinator that restarts while most present stores are down answers nothing from room records until they return or count as absent.

## The limit

A store records what it has seen twice a second, and reports once a second. A backup from after that passes the stores' checks. [etcd-periods.md](etcd-periods.md) covers those backups.

## Every guard in 0.2.0

| Guard | Stops |
|---|---|
| Every write is conditional on a key of the writer's incarnation | Writes to an empty etcd, and those of a node that has missed a recovery |
| No answer may have a lower revision than one seen before the call | Reads of an empty or restored etcd by a running node |
| A store keeps its incarnation and the revisions of etcd and of its own report on disk, twice a second | A restore while every node was down |
| A node that notices a loss deletes the incarnation's key, and writes the reason into the record | All other nodes |
| In each new [period](../docs/etcd.md#periods), a coordinator checks etcd against most of the stores that are present | Room lists, events, erasures, relayed writes and the placement of lost rooms, before a store has noticed |
| In each period but its first, a mixer checks etcd against two stores | The commands of a primary that was cut off while the backup was made |
| Both also compare etcd's Raft index with an earlier one, which the attestation records | `etcdctl snapshot restore`, which resets the index. This needs no store |
| An erasure is answered once most present stores have a later report's revision on disk | The return of an erased id |
| Before it lifts a [capture fence](../docs/commands.md#capture-fences), a primary checks etcd against two of the room's stores | The saving of a singer whose mute the backup lacks |
