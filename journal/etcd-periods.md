# A node trusts etcd only along unbroken connections

**Problem.** [WRONG-82](bugs/bug-WRONG-82-restored-etcd.md) had two cases left. A backup that was newer than the stores' records went unnoticed and unreported. And a primary that had been cut off since before
the backup committed on it: its record matched, and it had seen no later revision.

**Rule.** A restore ends the process of every member. So etcd has not been restored as long as an older connection answers after each new one. After any other change of connections,
a node has etcd confirmed before an answer rests on it, and if no node can exclude a restore, the feed says so. [docs/etcd.md](../docs/etcd.md#periods) has the protocol.

## Options

None was measured; these are arguments.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When may etcd have been restored? | When no older connection answers | After 650 ms without a lease renewal, as coordinators did. That is a guess about a restore's duration, and every election would make commands depend on the stores. The Raft term and the leases look the same after an election and after a restart |
| The cut-off primary | It asks two stores before it commits, and again before it uses a commit that opened a connection | A comparison in the transaction. The primary and the backup are the same as in a run without a successor, so no comparison between them can fail |
| A snapshot | The Raft index, recorded in etcd itself. It is compared only on a member that has applied the record, so it needs no slack | Index minus revision, which also assumes one entry per revision. The term, which is 2 both in a young cluster and after a restore |
| A copied directory | An event, which ends no room and invalidates no valid cursor | Ending the rooms or waiting for an operator after every restart of etcd, which punishes a healthy cluster. A write to the stores before each command's answer, which is a second replicated log |
| Sequence numbers after such a copy | They can repeat after the event | Skipping some, which breaks the members' contiguous run (B9) after every harmless restart |
| An erasure | It waits for the stores' next report and metadata write, up to 1.5 s | An extra write by every store per erasure. etcd's revision alone, which heartbeats raise in a backup |

## What the model found

[etcd_attestation.pml](../models/etcd_attestation.pml) shows why a renewal attests the key's previous revision. A renewal can be the first call to reach a restored etcd. If it attested its own revision,
nodes that had connected just before it would vouch for the backup.

## Wrong guesses

- The event's key began with `history-`. A listing reads only names that start with a hexadecimal digit, so restarted indexers lacked it, and refused each other's cursors.
- Asking only the eight nodes that registered first could miss the one that had stayed connected. The others are now asked if those fail.
- A cursor from after the backup can be beyond the event's revision once heartbeats have raised etcd's. So a cursor names the last such event.

## Costs

- No call is added to a command. Each indexer makes three calls to etcd every 10 s, and each node one read on its older connections per new connection.
- A mixer that has lost all its connections serves no command until two stores answer.
- A restart of an etcd with one member always adds the event.

## Confirmation through an indexer

Every coordinator used to ask every store and, after a loss of all connections, every node. Now only the indexers do. Coordinator C asks indexer I after its own period has begun. I reads etcd after the request has arrived,
and answers if that read was in a confirmed period. C uses the answer only if its period has not ended. The two periods then overlap and neither contains a restore, so what I has shown holds for C.

| Question | Chosen | Rejected, and why |
|---|---|---|
| C and I could be connected to different etcds, which the model excludes | C checks etcd against I's revision, and against two stores of a random group, as a mixer does | A nonce that C writes and I reads, which fails while etcd is full. Passing on all stores' witnesses, for which each coordinator would still read every report |
| No indexer can confirm | Each coordinator falls back to the full check at a random time, about four a second in all | An immediate fallback, which is the old work per pair whenever the indexers are slow |

The first version called the stores without their transport's addressing, so every check failed, and no unit test had stores. On real processes that showed what a failing confirmation costs: 200 idle coordinators
repeated it every 100 ms, at 4,900 reads a second. A repeated attempt now skips the node's own checks, and is delayed in proportion to the number of coordinators.
The Spin model is unchanged, because its restore ends all periods in one step. `DelegatedConfirmationTest` covers the new path.

## The limit

Take a run in which etcd stops at time T and starts again. In a second run, a command commits after T, and then the members' directories return to their state at T. If no store has recorded a later report,
and the nodes that saw the command have stopped, every process and disk is the same in both runs. Both get `history_unverified`.

A snapshot falls under the same report if the restored log has grown to the old length before a coordinator or mixer checks it. That takes about as long as the log's age.
