# The independent audit

The harness's checker was written beside the system, and could share its mistakes. So a second checker
(`tests/audit`) was written from the promises and the history format, before its author read the first.
[docs/promises.md](../docs/promises.md) has the results. No run lost, repeated or reordered a saved frame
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

Store memory probably grew with RocksDB's 32 MB write buffer, etcd's with its log between snapshots, and
a coordinator's with its rendering cache. No heap profile confirms that.

Of 2,500 new simulated seeds from 700001, three failed. 700661 (a gap of 338 ms) no longer
fails at 72a3b19, and 701281 (305 ms) is open. 700471 is the harness's error: a slow etcd delays the stop to
31 s, the seal starts at 50.7 s, within its 30 s, and the harness stops waiting at 50 s. The harness also
reports false gaps for a client outage of 75 s, and its comparisons per fault are noisy with few rooms.

## Read without a change

- etcd: paging, compaction, watch resumption, expired leases and unknown outcomes are handled. A gRPC
  server closes a connection that pings too often, and each timed-out call pings. That costs a reconnect,
  and etcd logged none in the runs with real partitions.
- RocksDB: a damaged log rolls the index back silently, which the disk generation in etcd detects. Release
  8.6 fixes a mishandled read error that Debian's 7.8 may have; it would affect one replica.
- libopus, `sendmmsg` and `recvmmsg`: nothing found. `src/celt` was not read.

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

## Changes to the audit after it failed

Nobody else has reviewed these.

- `alignment` first took a time stretch for an error of 12 ms, although all voices and the backing track
  had moved together. It now allows for the stretch. It skips shortened frames, whose markers are cut: the
  runs on separate machines gave 17 offsets of up to 30 ms, and both that were examined were in such frames.
- `timeliness` skips 300 ms after a client changes its address, while the mixer validates the new one.
- `cuckoo listen` writes the backing track at positions that a seek skipped, so that is no longer a violation.
- Stalls of one core excuse lateness on all. On separate machines they covered over half of the run and
  excused every gap, so a run with over 20% is now a violation of `valid_run`.
