# The independent audit

The harness's checker was written beside the system, and could share its mistakes. So a second checker
(`tests/audit`) was written from the promises and the history format, before its author read the first.
[The results](#results-of-release-010) are below. No run lost, repeated or reordered a saved frame
or a command.

## Faults found

| Fault | Found by | Fix |
|---|---|---|
| A store restarted with an empty disk showed as `up` for a second, from its predecessor's report. Replacing disks in turn then took down a second store too early | The black-box run | a82977c, b7b5f20 |
| A deletion that reached one replica answered "had no effect", and then spread | Reading | a82977c |
| `take export` succeeded without a sync, so a deletion and a power cut could lose the only copy. The directory of new secrets was not synced either | Reading | "Sync exported files and new secrets before reporting success" |
| With partial writes, `SSL_write` returns after one record. A client with a maximum fragment length lost longer responses | OpenSSL's manual | "Write TLS records of any size that the peer allows" |
| A node that crashed by itself went unnoticed in real runs | Review of 5fe66e9 | "Report a node that exits without a fault" |
| The load generator stalled when it restarted a node | The long run | 38a4052 |

The last one showed because the audit limits every gap, and the harness only those at failovers. Of 3,689
gaps over 300 ms, 3,679 were within three seconds of a restart, and 10 in one spell of late mixes and
late uplinks. In three sampled rooms the mixes left at most 10 ms late, while frames took 150 to 860 ms to
leave the load generator, longer as the run went on. `fork` write-protects the whole history: a test with
128 MB counts 32,769 page faults after it, and under 32 after `vfork`. That this is the whole cause is inferred.

The second round followed changes to the stores, TLS, admission, commands and takeovers:

| Fault | Found by | Fix |
|---|---|---|
| With slow commits, a standby that had just been partitioned took over and could not move a position. The seek was announced 0.3 to 1.6 s after its tick | 3 of 165 simulated seeds, each with slow commits, five more overlapping faults and a command a second per room | f1f0d9a; then none of 324 new seeds failed |
| A coordinator's memory rose from 3 to 55 MB in five minutes, since each render thread's arena kept its peak | A rehearsal of the long run | 84becc1 |
| With that fixed, it still held up to 35 MB for 90 s after each download: the cached rendering kept its decoded stems | The next rehearsal | d8ca40a; back to 5 MB within 10 s |
| A flush that RocksDB defers with `TryAgain` was treated as a failed disk | RocksDB's source | 53ad85c |
| A busy mix thread skipped post-filters, and seats were priced without them. `admission` rules out lowering the codec's settings | Reading | 7a53f64 |
| The audit could not read the history's new `reconnects` table | A rehearsal | d091c61 |

The seeds of the first row also fail the harness's checker. Its own generator had not drawn such a case.

The third round followed early mixing, relayed consent, the failover of slow mixers, indexers, commit relays and the
store's sequential scrubbing:

| Fault | Found by | Fix |
|---|---|---|
| A user erasure that was forwarded to an indexer and got no reply answered "had no effect". It is the first round's second fault, in new code | Reading | fbc746a |
| A local etcd had `GOGC=off` and a memory limit. Go before 1.19 ignores the limit, and would never collect | Reading | 667dddb |
| Within that limit, etcd's resident size cannot show a leak, so `flat_usage` would hardly ever have failed | Reading | 1873f0a also checks the live heap, from Go's GC trace |
| `audit_test.py` failed, because early mixing absorbed its planted delay of 6 ms | Running it | 1873f0a |
| A seek that committed as all servers froze was announced 5.5 s after its position | A rehearsal of the power cuts | None: the recovering mixer cannot know that nobody heard it. Listed as a miss |
| A mixer with five cores of added load was late again 1.2 s into the fault | A rehearsal | None. Listed as a miss |

At c9eeb07, 388 new simulated seeds passed the checks of order and durability. Each had five coordinators, slow commits
and five more overlapping faults, slow mixers among them.

Two more rehearsal failures led to no change:

- On cores shared with builds, one command took 2,067 ms without a fault. Only one mixer's rooms waited, and their saves
  paused too, so its control thread was probably starved. On exclusive cores at fbc746a, the same workload's slowest took 775 ms.
- In a 50 s run, the backlog after a cut of all servers outlasted the 3 s that `all_saved` exempts, and set its p99 at 2.8 s.

The second round's power cuts had no taps, because a tap holds its packets in memory. Network jitter then failed 87 cases of
`mix_complete`. Freezing the servers, stopping the tap and only then cutting the power keeps its file, and makes the death silent too.
The harness counts 467 such cases in the new run without the taps, and none with them.

In the 30-minute run, `flat_usage` held for the first time. By quarter, etcd's live heap was 23, 30, 31 and 32 MB, so its
earlier growth was no leak. A coordinator's memory was 6.2, 6.6, 7.1 and 7.8 MB: within the limit, but a longer run is needed to see
it level off. A mild overload was the worse one for `timeliness`: two of five faults that added 1.1 cores left 862 and 1,232 mixes late after
their first second, and those that added five cores at most 39. The rehearsals, before c7c9394 slowed the shedding in a mild overload,
had none there. That it is the cause is inferred.

## Read without a change

- etcd: paging, compaction, watch resumption, expired leases and unknown outcomes are handled. A gRPC
  server closes a connection that pings too often, and each timed-out call pings. That costs a reconnect,
  and etcd logged none in the runs with real partitions.
- RocksDB: a damaged log rolls the index back silently, which the disk generation in etcd detects. Release
  8.6 fixes a mishandled read error that Debian's 7.8 may have; it would affect one replica.
- libopus, `sendmmsg` and `recvmmsg`: nothing found. `src/celt` was not read.
- Group commit: etcd evaluates the conditions of all nested transactions first, which the batcher allows for.
  The event feed never splits a shared revision between pages.
- The TLS stream sets neither partial writes nor read-ahead, which it relies on. Stored AES round keys, store
  compaction and the idempotency keys' claims: nothing found.
- A mix thread's payload ring holds 640 ms at its seat limit and nominal bit rate. If every sender doubles its
  bit rate and also streams to a standby, that falls to about 260 ms, below the largest deadline of 300 ms. An
  overwritten frame is concealed, and still saved. This is calculated, not observed.
- Since 5d4be8d, a waiting payload is copied forward in that ring.
- A commit relay forwards only compare-and-swaps of existing keys, so one that it sends late cannot undo a later write.
- The store frees a whole segment only up to its last indexed commit, and a failed index read aborts the erasure instead of
  making a blob look dead. Hashes computed before a seal are dropped if the fenced chunks differ. `src/celt` was again not read.

## Test changes made after failures

| Change | Verdict |
|---|---|
| de997f3 | Its four exemptions are justified. It kept a 2 s limit for commands during any coordinator fault; 1 s is restored, and every scenario passes |
| a1fcefe | Looser: after one outage, a client's save latency was never judged again. Now only its backlog is exempt |
| 9c71a49 | Looser: one concealed voice raised the level of a foreign one to 0.85. It is 0.5 again for up to two |
| 6827786 | As strict. It relies on the mixer's reported hold time, and subtracts about nothing on one machine |
| 050a540 | Looser. The gate on every band is restored, and fails |
| 5fe66e9 | Looser: it removed the only check for a crashed node. Restored, for every node |
| Slow etcd in random seeds (1520100) | Looser than the promise. Now limited to 2 s plus three commits, but not at all when commits time out: there 3 seeds exceeded that limit, with up to 10.9 s |
| `survivors` and `store_isolation` pooled over a batch of seeds (2563fad) | Looser: one bad seed is diluted. The scenario files judge each run |
| 1520100, without `refused_rooms` | `admission` still fails a refusal by a healthy cluster |
| 36bf93e, 8cbdfa2 | Looser: device latency fell from 900 to 250 ms. A new test passes at 1,000 ms from the song's second second |
| f0dada8 | 5 samples are a tenth of the 1 ms goal |
| a3f6fc6, b9e7253 | Lighter loads, not restored: the admission test's burst comes from one client per coordinator instead of one per request, and the control plane benchmark has twice the mixers and a slower ramp |
| 048f89b, 03a8f9e, 9c24a01, 8d0707d, f55964e, 10d5882, 5055529, 2dbf344, aa6f81f, a82977c | As strict or stricter |

The second round's reviewer wrote none of these:

| Change | Verdict |
|---|---|
| 59f7b8f | As strict. Equal weights remove both false and hidden rises, and a planted 15 ms is caught |
| 8b289db | As strict. The promise excludes leaderless time, but whoever runs `add-faults` must measure it |
| 24fcb71 | One sample is 0.02 ms of a 10 ms limit. The added jitter gives `mix_complete` cases where it had none |
| `SlewsAfterARouteChange`, 3 to 5 ms | Justified: 10 s of slewing at 250 ppm against 200 ppm of skew allow 4.5 ms, and a step would give 50 |
| abca962 | Stricter: slow commits allow 1 s plus two or three commits, also if they time out. Still looser than the promise |
| 96f463c | Looser: after 8 of 160 comparisons failed, pools grew from 50 seeds to 250. Replaced by 9a050e1 |
| 9a050e1 | Accepted. Rooms without a late join or a link change are judged per seed at 20 ms, and per 100 seeds at 10 ms. The other rooms stay in pools of 250. One seed's limits are still looser than the promise |
| c1a3547, d278708 | As strict: the harness waits longer, and the checker keeps its 30 s |
| 72c9e9a | Justified: a resumed app's overdue frames could never all leave within 5 ms. They still count, at the pace of their release |
| 5c1544f | As strict, since both promises are defined at the mixer. A frame that the network loses is owed to no mix, but counts for `lag` |
| 9123072 | Same limits, but after two failures each host of the deployment test got its own cores. Justified: the guide requires that |
| 6d2765b | As strict. The unit test follows a design change, a store loss reported after 1 s instead of 250 ms, and gains an assertion. No promise's limit moved |
| f37d284, 8f65f0a, 354ac91 | Stricter. The first restores the burst that a3f6fc6 had lightened |
| 09f72cb, 5bd72d6, b9f1ffb, 36d84a0, 0bc8d25, and the tests of 54302dc and 8ab57c7 | As strict |

Nor did the third round's:

| Change | Verdict |
|---|---|
| 2759fa7 | Accepted: the same faults, seeds and limits at five times the load. By its author's count, the old size failed 7 of 150 seeds with harmless faults and 6 with the real ones |
| 4b839d4 | Accepted. It exempts more, but the promise subtracts time lost to scripted links, and only a link's slowest 1% qualifies. The audit does not subtract it |
| e23e191, 5306bbf | Stricter for one seed: 10 ms and 8 frames instead of no lag limit and 30. Looser in CI's pools, which grew from 20 seeds to 250. Replacing only the baselines that failed biased the pools, and was rejected |
| 9ff5b96 | Accepted: it corrects falls too. Its last resort leaves out rooms with a join, which had no limit on one seed's lag before either |
| 10e6fba | Stricter, though still looser than the promise |
| 15ec9b3 | It changed every seed's draws once, and no limit. The two regression seeds that then failed were fixed in the system |
| 52f3116, 5f285e4 | As strict. The planted late mix is still 5.1 ms late |
| 7ff486e, 5ab6f95, c7c9394 | Unit tests that follow a change of design. No promise's limit moved |
| 7a53f64 | It removed an assertion on `get_idle_share()` together with that function. The test's assertion on the scheduling policy stayed |

## Changes to the audit after it failed

Each was reviewed by someone other than its author.

| Change | Verdict |
|---|---|
| `alignment` allows for a time stretch, which had moved all voices and the backing track together by 12 ms. It skips shortened frames, whose markers are cut | Justified. The spread between voices is still limited, and the harness checks the markers of every mix packet |
| `timeliness` skipped 300 ms after a client changed its address | Looser than the promise. Restored in 0b08923, after which one window of the long run, with an address change, failed |
| `cuckoo listen` may write the backing track at positions that a seek skipped | Justified. Voices must still be absent there |
| A stall of one core excuses lateness on all, unless stalls cover 20% of the run | Looser than the promise, which excuses no stall, so the results list those cases as missed. The probe also counted the real-time threads' own work as stalls; since d091c61 it outranks them |
| Frames captured in the 250 ms before all mixers die belong to that outage (d091c61). They had failed `store_isolation` in a power cut | Justified: they were due to play during the outage |
| `timeliness` leaves out the first second of a `slow_cpu` fault, on that mixer (1873f0a). A rehearsal had counted 282 late mixes in the first 0.7 s | Accepted: the promise excludes failovers, and gaps still count |
| The planted late mix is 5.1 ms after its deadline, instead of 6 ms after its departure (1873f0a) | Stricter |

## Test changes after release 0.1.0

A model that wrote none of the changes reviewed the modified and deleted tests, workloads and checks from d307e96 to 4fc56a4. It tried
strict forms on the simulated scenarios, the regressions and seeds 1 to 250. It ran nothing on real processes, and only read the store
tests and the audit. The restorations below are its own, and have had no second review.

| Change | Verdict |
|---|---|
| `SlowRecoveryTest` judged five checks, and no pooled limit | **Looser.** It now judges everything but command latency across the cut, whose p99 is 3.6 s against 2 s at 120 seeks a minute |
| No mix is due for up to 3 s before and 1 s after the rejoin of a member who lost its seat | **Looser;** no promise bounds a rejoin. Without it, `client-long-absences` misses `timeliness` with 1.2% |
| A damaged store is in no quorum until the peer that it must compare with returns | **Looser** than the 30 s of `all_saved`, because a store must catch up before it votes. No frame is excused |
| `admission` has no time limit while every coordinator is down | **Looser than the promise,** but narrower than before, when any time without an etcd leader was exempt |
| `max_slow_etcd_command_ms` | **Looser than the promise,** as before. Each regression states what the former formula gave. `etcd-commit-timeouts` had no limit, and other workloads had 2 s |
| `max_gap_ms` of 0.5, 8 and 9 s for rooms that lose all mixers | **Looser than the promise,** but they had no limit |
| 8 more concealed frames per seed | **Looser than the promise,** and unchanged. Pools keep the promised limit |
| `excludes_client_outages` | **Looser than `lag`,** which pools all frames, but it replaces limits of 100% and 1,000 ms |
| No answer is due to a member who is offline in both its first and last 2 s (082a7fa) | **Slightly looser:** the member can have been online in between |
| `room-mixers-cut-off-during-seeks` was deleted | Looser. Restored unchanged, and passes |
| A stall now causes a backup, not a false takeover, so no gap was judged around it | Looser. `failover_gap` now judges every backup |
| The damaged store's rule was raised from 5 to 6 s after a seed failed | Looser. Restored. A store waits 5.05 s and a poll, so a rare `--store-outages` seed can report that miss |
| A seed's lag rise of over 20 ms passed if a run without the fault had it too | Looser. Restored, so a rise that a play or a seek causes fails a seed again |
| The room driver gave up on any command after 17 s, which hid one that is never answered | Looser. Now only if its issuer is suspended |
| The mixer fixture counted uploads as saved, which could hide a frame that a mixer lost | Looser. It now stores none |
| `timeliness` skips 300 ms after a kill, freeze or cut, also before the first mix or on a backup (082a7fa) | As strict: the promise excludes failovers. Before, any fault or false takeover was exempt |
| A client's outage inside a gap is subtracted | Stricter: jitter and other losses inside a gap no longer are, and the audit had skipped such gaps |
| `is_backup`: a tick may have two copies, and `timeliness` judges the earlier | As strict: the first was judged before, and the contents of both are. A late primary behind a timely backup goes unseen |
| Lowered bitrates | The checker has no exemption |
| Finish deadlines wait for a store or etcd quorum | Unchanged, and an absent member's saves no longer extend them |
| `saved_durable`, `survivors` and `drift` count cases only under their promised conditions | As strict: the same frames are judged |
| `FramesAfterTheSealAreNotAcknowledged`; two fence tests; an erasure keeps the revision number; exports render past a segment's end | Justified: late frames now go into a new revision, which `revision_test.cpp` and both fence tests verify |
| `OperatorCanRebuildFromTheLastReplica` and a removal test use `accepts_data_loss`; `quorum_test.cpp` | Justified: a quorum needs more trust than before |
| Store random-fault and disk tests; upload permission and spool tests; `NetworkStallTest`; the audit's stall rules | As strict or stricter |
| `worst-case.toml` and `MixRoomTest` accept any codec | Justified by codec profiles: the same audio is sent, and a new test covers a standard room |
| `SwitchingBetweenForwardingAndEncodingIsSeamless` | As strict: the same frames are forwarded and encoded, under the same assertions |
| Takeover policy and overload unit tests; a partition of 500 ms, not 100, in `AReplacedPrimaryDoesNotAnnounce...`; `CommitRelayTest` | They follow changed designs. No promise's limit moved |

### Open failures

Thirty failures among 8,000 seeds from 20000001, and five other failing seeds, were simulated again at 07f14ec. Twelve still fail.
Of the first 750 seeds of that batch, the restored checks fail no other; the rest were not run again.

| Seed | Effect |
|---|---|
| 20005524, 20004894, 20005060 | Gaps of 380 and 301 ms, and a rise of median lag; see [backup mixing](backup-mixing.md) |
| 20000951, 3142 | Takes finish after 32.8 and 30.6 s. Both have long client absences; every frame is saved |
| 20000062, 20007585 | Lag p99 of 258 and 254 ms |
| 20007562, 4698 | 3.3 and 3.1% concealed |
| 20001232 | A command takes 1.4 s against 1 s, with commits of 161 ms |
| 20000547 | A command is rate limited without a cause that the checker sees, as clients are cut from all coordinators for 9 s |
| 20007354 | `failover_gap` has no case |

## Results of release 0.1.0

These runs predate the [stricter checks](strict-checks.md) and [backup mixing](backup-mixing.md).
The room of `cuckoo sing` passed all its checks, with files 0 samples off and a longest gap of 200 ms.

### Runs

All are measured on real processes on shared virtual machines: the short run at 6128677, and the others at 297c4aa,
which differs only in the replica on which a failed seal is retried. All are valid: the load generator sent under 0.1% of its frames late.
One more short run, at 8430024 with seed 7311, passed every check that it exercises.

| Run | Machines | Load | Faults | Late frames |
|---|---|---|---|---|
| Short | One of 11 vCPUs | 140 s, 51 rooms | 18, one of each kind that the audit draws | 0.016% |
| Long | One of 8 vCPUs | 30 minutes, 473 rooms, up to 121 singers | 90 | 0.03% |
| Partitions | Three servers and a client, 8 vCPUs each, with [taps](../docs/checks.md#taps). Three of six coordinators are indexers | 150 s, 53 rooms | 6 partitions of 8 s: from everything, from servers, from clients, and one-way | 0.006% |
| Power cuts | The same | 150 s, 53 rooms | One of each server, and two of all | 0.0002% |

In a power cut, the server's processes freeze while its tap writes its file. Within 2 s they are killed, and their unsynced
writes are dropped.

### Results

A number is a count of cases, none of them a violation.

| Promise | Audit check | Short | Long | Partitions | Power cuts |
|---|---|---|---|---|---|
| A saved frame survives | `saved_durable` | 463,154 | 8,081,183 | 576,664 | 496,817 |
| It is in the take once, at its position | `exactly_once` | 463,461 | 8,084,801 | 576,845 | 497,147 |
| Late and lost frames are saved, and takes finish | `all_saved` | 392,474 | 5,996,739 | 539,000 | 465,334 |
| Played positions never repeat or go back | `monotonic` | 511,322 | 8,789,637 | 638,877 | 555,258 |
| Commands have one order | `command_order` | 4,576 | 65,021 | 6,421 | 4,322 |
| Commands apply within 1 s at p99, and all within 2 s | `command_latency` | 689, 787 ms | 461, 844 ms | 522, 550 ms | 202, 484 ms |
| A seek switches at its announced position | `seek_position` | 1,009,754 | 17,412,002 | 1,265,403 | 1,097,506 |
| A frame plays only at its own position | `mix_position` | 2,083,564 | 30,790,991 | 2,899,815 | 1,912,932 |
| No fault ends a member's session | `session_survives` | 219 | 2,219 | 238 | 207 |
| A room is admitted or refused within 1 s | `admission` | 51 | 473 | 53 | 53 |
| Voices are within 10 ms | `alignment` | 0.16 ms | 0.18 ms | 0.18 ms | 0.18 ms |
| A frame that arrives in time is mixed | `mix_complete` | 1,763,462 | 26,794,877 | 2,482,347 | 1,781,687 |
| A late frame is concealed | `concealment` | 4,449 | 62,236 | 5,854 | 4,160 |
| A gap is at most 300 ms | `failover_gap` | 240 ms | 240 ms | 220 ms | 125 ms |
| Lag p99 under 250 ms, under 3% concealed | `lag` | 160 ms, 0.67% | 161 ms, 0.52% | 165 ms, 0.71% | 163 ms, 0.58% |
| 99.9% of a mixer's mixes leave within 5 ms, per 10 s | `timeliness` | **1 of 58 missed** | **12 of 692 missed** | **1 of 44 missed** | **2 of 39 missed** |
| Rooms that did not move are unharmed | `survivors` | Holds, not full | Holds, not full | Holds, not full | Holds, not full |
| Stores never delay the mix | `store_isolation` | Holds | Holds | Holds | Holds |
| Lag creeps by at most 10 ms in a song | `drift` | | 5 ms in the worst take | | |
| Lag stays flat over a run | `flat_lag` | +1 ms | -6 ms | -2 ms | +2 ms |
| Memory and descriptors grow by at most 20% | `flat_usage` | | Holds | | |

From the second quarter of a process's life to the last, memory grew by at most 9% in mixers (13 MB), 11% in
stores (8 MB) and 18% in coordinators (8 MB). The coordinators' was still rising, probably because their event feed was
far from its 500,000 entries. etcd's grew by 8% (111 MB) within its [fixed budget](../docs/etcd.md#memory), and its live heap by 10% (32 MB).
Descriptors grew by at most 3%, and by 15% in etcd.

These runs were judged with two exemptions that the audit no longer makes:

- While all servers are down, and for 15 s afterwards, gaps, lag, concealment, late mixes and command latency did not count.
  Audio resumed within 8.8 s of those cuts, which lasted 6.4 and 7.3 s. Including them, 11.5% of that run was concealed.
- The first second of a [slow mixer](../docs/failover.md#other-failures) counted as its failover, so `timeliness` left
  out its late mixes. Gaps and lag counted.

### Misses

No run lost, repeated or reordered a saved frame or a command.

In the four runs above, each of which exits with 1 because of `timeliness`:

- **`timeliness` is missed when the host stalls.** On separate machines, the mixer's machine stalled for 8 to 14 ms in
  each missed window. There, 5 of 4,498, 38 of 20,947 and 3 of 214 mixes were late. Stalls explain 6 windows of the long run.
- **A slow mixer misses `timeliness`** after its first second too. That accounts for the short run's window and the long run's
  other 6, in which up to 9.6% of its mixes were late. Gaps stayed within the limit.
- **The harness's `concealment` check fails the long run:** 254 mixes that lacked a frame were late, against a limit of 240, which is
  twice the rate of other mixes. The likely cause is that only complete mixes leave up to 4 ms early, and so absorb a stall.
