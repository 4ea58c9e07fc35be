# The control plane under the peak's churn

`control_plane_benchmark` drives real processes with the API calls of the peak: about 3,400 etcd writes a
second. All figures are measured on one 32-vCPU machine. Current results are in docs/coordinator.md.

## What failed, and what each change did

**etcd's JSON gateway.** The first run collapsed within seconds. HTTP/1.1 needs a connection per concurrent
call, and a timeout closes it, so a slow etcd was also sent a stream of mutual TLS handshakes. The client
now speaks gRPC through nghttp2. Three alternating runs of `4000 10 30` on an otherwise idle machine:

| | JSON gateway (0e7f4c8) | gRPC (3dcfbcc) |
|---|---|---|
| Failed calls | 5,634-11,358 | 11-332 |
| etcd writes a second | 1,492-2,584 | 3,297-3,402 |
| etcd cores, three members | 9.5-10.7 | 5.1-5.8 |

The second column also has the next three changes, and its benchmark pins 4 mixers where the first ran 12
unpinned. The changes were measured one at a time only on a busy machine, once each. There, gRPC with
bounded admission still collapsed, at 1,354 writes a second.

**Changing members because of slowness.** Nodes changed etcd member 1,118 times in 46 s, and each change
aborted writes and restarted watches. A member that still answers is now kept. Together with `GOGC=400` for
etcd, that gave 107 changes and 2,881 writes a second.

**Replaying idle watches.** A profile put 14% of an etcd member in `syncWatchers`, which serves watches that
start in the past. The node and placement mirrors now list their prefix again instead. Not measured alone.

**Unbounded admission.** At most 64 admissions now run per coordinator. At three times the peak's churn the
coordinators refused 1,008 rooms in 30 s, and commands kept a p99 of 189 ms.

**Replies behind the watch.** At 4,500 writes a second admission's median was 102 ms, and a command's 10 ms.
Only admission uses the coordinator's etcd connection, which also carried every room's record. With a second
connection for that watch, and records parsed in an arena, the same interval had 44 ms at 4,150 writes a
second, and the p99 fell from 606 to 167 ms. The first minute's median got worse, from 16-26 to 35-41 ms.
These are single runs with different ramps, the second on a contended host, so the gain is not established.

## Wrong guesses

More mixers made the benchmark worse on 12 vCPUs: 24 of them used 4.2 cores at half the peak's churn, and 4
used 3.6 at all of it. Their control threads have a low priority and also waited behind etcd, until each
role got its own cores.

## Open: overload does not end by itself

Both 40,000-room runs collapsed. In the first, the 20 mixers had reached 17.8 of their 20 cores and the
coordinators 2.8 of 3. In the second the virtual CPUs waited 267 s in all for the host, and it collapsed at
about 26,000 rooms. Each time etcd's memory doubled within 30 s, its writes fell to about 2,150 a second at 9
cores, and nearly every command failed from then on. These causes are suspected and untested:

- A rooms watch that falls behind makes etcd scan the backlog repeatedly. Reading the records from a
  coordinator-side relay, or keeping recent events out of the record, would shrink that work.
- Nothing bounds the commands in flight. Clients hedge to three coordinators, and a write that takes 500 ms is
  read back and written again.
- The benchmark amplifies failures: after one failed command it closes the room and opens another, and it ran
  out of file descriptors.

The next run needs mixers, etcd and the load generator on separate machines.
