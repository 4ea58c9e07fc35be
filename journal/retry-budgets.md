# Extra work is paid from successful calls

**Problem.** With 100 coordinators, a stall of etcd of 3 s started an overload that sustained itself ([HANG-294](bugs/bug-HANG-294-stall-starts-overload.md)).
Each coordinator had its own budgets for extra reads and waits, and its own limit on requests in flight, so the cluster had neither.

**Rule.** A request makes one lookup and one attempt. Anything more takes a token from `RetryBudget`, and nothing is done per pair of nodes. The mixer, which sees the queue, sheds the excess.
[The manual](../docs/coordinator.md#overload) has the figures.

All runs below are measured, on real processes: 200 coordinators, 12 mixers and 12 stores on ten vCPUs of a busy machine, with the load of `tests/load/room_load.py`.
Each is one run unless stated. The changes to [etcd's client](etcd-path.md) landed between the first row and the second, so that step has both.

## What each step gained

| Build | At 30 or 40 new rooms a second | What the profile or the counts showed |
|---|---|---|
| dc825b97 | At 40, 2 of 420 calls a second succeed, without any stall | 2,750 reads a second against 177 at half the rate. After two stalls, 22 indexers and 349,000 attempts to connect |
| Budgets, standbys from the index, confirmation and polls by the indexers | At 30, 434 calls a second. After a stall of 3 s, 2 to 18 for at least 15 s; a second run recovered in 6 s | etcd was idle, with 138 to 574 reads a second. TLS handshakes took 51% of all samples |
| A fixed three relays for a mixer's slow calls; no reconnection to a slow peer | At 40, normal within 3 s of a stall of 3 s, and within 5 s of one of 30 s | 300 new connections of coordinators around the long stall |

The last row's two changes were not measured apart. The mixers' own attempts to connect, 2,590 in 6 s, pointed to the first ([HANG-451](bugs/bug-HANG-451-slow-calls-open-connections.md)).
That machine's OpenSSL configuration prefers P-384, so a handshake costs about 2 ms on each side. The nodes follow their host's configuration, and make fewer handshakes instead.

| Offered, with etcd on one core | Without a window in the mixer | With it |
|---|---|---|
| 150 rooms a second | 2,009 calls a second succeed | 1,981 |
| 300 rooms a second, after the first 6 s | 1,094 | 4,280, then 3,681 |
| Then 100 | 556, 647, 1,122 and 1,914 in intervals of 5 s | Normal after 5 s |
| 450 rooms a second | Not run | 631 and 921; normal 5 to 10 s after the load falls |

At 450, the coordinators took 5.4 of the seven cores that they share with the mixers to refuse 5,700 attempts a second, so that row mostly measures the shared cores.

Latency alone, with 60 coordinators and 50 rooms a second. The delay is on every TCP link, one way. Cells are reads a second, and then successful calls a second.

| Delay | dc825b97 | With budgets | With the first window too (32 at least) |
|---|---|---|---|
| None | 218; 664 | 230; 690 | 220; 681 |
| 1 ms, and 25 ms more for a quarter of the packets | Not run | Not run | 298; 686 |
| 10 ms | Not run | Not run | 227; 685 |
| 50 ms | 1,420 to 2,246; 403 to 450 | 339 to 399; 443 to 650 | 303 to 413; 281 to 339 |
| 5 ms, and 60 ms more for 30% of the packets | 2,360 to 2,553; 636 | 508 to 563; 582 to 600 | 414 to 418; 331 to 533 |

At 50 ms, many seeks need over 3 s in every build, because standbys' consents time out and positions are written again. The window took that for an overload, and cost goodput.
Its least size is now 64, which was not measured on these links.

## Calls to etcd for one request

| Request | Reads | Writes |
|---|---|---|
| A new room | None | One transaction, which a relay merges with others. Each coordinator that admits rooms also grants a lease every 5 s |
| A ticket | One | The [read barrier](../docs/etcd.md#versions), at most twice a second for each coordinator |
| A join or command | None, or one if the index lacks the room or is silent | One transaction, merged likewise |

At 170 rooms a second, tickets were 653 of etcd's 714 reads a second and all of its 249 barriers, beside 228 transactions. They are the largest item that is left.
An indexer could answer many tickets after one read of etcd's revision, once its watch has passed that. That was not built: it makes tickets depend on the indexers.
The primary cannot answer them, because one that has been replaced would give an old sequence, and an earlier removal would then revoke the new ticket.

## Options

| Question | Chosen | Rejected on paper, and why |
|---|---|---|
| Who gets extra work | Tokens from successes, and a floor that is divided by the number of coordinators | Only dividing the old budgets: a backend that sends everything to one coordinator would get a 200th. A ping that tells a silent primary from a slow one: overloaded mixers look silent too |
| A slow network uses up the tokens | Half of the burst is kept for calls of twice the mean latency | Scaling the hedge delays with latency, which delays the wait at a standby in a small cluster with a slow etcd |
| Who sheds | The mixer | The coordinator, with its limit divided or adaptive. With 200 of them the right limit is about three requests, which one slow mixer would use up |
| The indexers' roles after all leases expire | The revision of a run's first registration, in its record | Keeping the old revision in each node's directory: a node that starts later would disagree for good |

## Wrong guesses

- That etcd's reads were the whole loop. Once they were bounded, the cluster collapsed as badly on handshakes.
- That the window could count every command. A tester pointed out that leaves which wait for slow stores would fill it, and at the whole peak about 150 stops and closes got 429. Those kinds are now exempt.
- That a closed connection means that the caller has gone. A tester's client closed only its sending side, and got 504 for a command of 300 ms. The pending attempt now answers.
- That a lost room was rare enough to read every 50 ms. On a real cluster with four slow machines, late answers counted as silence, and etcd's reads rose from 170 to 13,000 a second. Any answer now ends a silence, and those reads back off.

## What is left

- After a stall, each mixer reads the record of each of its rooms, and each room with a failed write reads it again. With about 2,000 rooms, that was 700 to 800 reads a second. It was the largest part of the excess where the reads were counted by key.
- A stall of 30 s expires every lease, so each node's watch gets every other node's deletion and registration.
- A coordinator now connects to a mixer at its first call. In a run at a fifth of the peak, the first 2 s of arrivals had 2,500 handshakes and nearly all admissions of over 100 ms.
  At the whole peak, 106 rooms were refused in the first 3 s, during 6,500 attempts to connect a second.
