# Towards the peak on separate machines

Every figure is measured, in one run, on the machines of docs/peak.md. Every run was invalid, because the
load generator sent over 0.1% of its frames late. No limit, seed or fault schedule was changed between the
runs of one size, but machines were added along with the fixes, so no fix is measured alone.

## 1,200 singers: the control thread starves

Three one-core mixers had 390 singers each: 27 to 33 us per singer-frame in the mix thread, and 5 to 6 in
the control thread. The final stops, 107 per mixer within 160 ms, starved the control thread. Its timeouts
looked like lost etcd and stores, so it handed its rooms to peers, which starved in turn: 1,000 handovers
in 14 s. The seat limit of 800 was also far too high. With a second core and 640 seats there were 3.
Handovers are now damped (5910f41).

**Wrong guess:** that idle-priority busy loops would cut wake-up delays by keeping the vCPUs running. They
brought regular stalls of 7 to 14 ms, apparently the host's CPU quota. Late generator frames rose from 1% to 12%.

## 1/50, first run: 8 mixers of 520 seats

Only `alignment` and `monotonic` passed. Besides the network, there were three causes.

- **One load machine's host failed** at 145 s: 4 of its 8 vCPUs were stolen, and echoes took up to 6 s. Its
  rooms changed primary about once a second each, and piled up to 667 members on a thread. Alarms that
  takeovers do not end now back off (8ad9871). Its takes were not sealed in time, so 6.9 million saved frames
  went unread; all its rooms closed once mixers were started again. The other three shards read back every frame.
- **Slow disks made live stores absent.** A store counts as alive when a sync completes, and that sync waited
  behind the queued appends. Four of five stores were declared absent in turn. Nothing was saved for about
  20 s after the disks recovered, while 5 GB were copied. A stall that most stores share no longer counts
  (cd7038d). In the second run no store was absent, and the backlog cleared in about 10 s.
- **Mixers had too little slack** for hosts that stole up to 0.8 of a core. The second run has 12 of 320 seats.

Merging also accepted a shard on which `add-faults` had not finished, and left its rooms out of two checks.
It now refuses.

## 1/10, first run: etcd never recovers

Mixers had 3 vCPUs, and 20 load machines had 790 singers each. Only `alignment` and `monotonic` passed;
16.8% of deliveries were concealed.

After the etcd leader's crash, commands stopped for good. etcd went through 35 terms in five minutes, with
all cores busy and 11.5 GB of memory, and stayed so after most clients had ended. Mixing and saving went on,
but takes could not be sealed, so 239 of 252 million saved frames went unread. The load was retries. Each
room with a failed write reread its record at once, each etcd call repeated every 50 ms, and each pending
command was resent every 50 ms and read etcd every 400 ms. Mixers rejected over 80,000 commands a second,
against a normal load of 100. The simulator cannot show this, because its etcd has no CPU limit.

| Option | Outcome |
|---|---|
| Backoff per room | Not built: the load still grows with the rooms, and recovery waits for the backoff |
| A fixed limit on a node's calls | Not built: one low enough for an outage would throttle a failover under slow commits |
| A window that halves on each failure and grows on each answer | Kept, with slower resends and bounded reads in the coordinator |

In the second run, on etcd machines of the same size, there was one election, 116 commands were rejected
in its 5 s, and etcd stayed under 630 MB. That run also had a tenth of the takeovers or fewer around the
crash, so its trigger was milder. Both runs had etcd logging at info level, which adds to an overload.

## Open

- **Alarms can congest a shared link.** An alarmed client streams to three mixers. In the first 1/10 run, four
  load machines' tunnels queued for tens of seconds and lost a fifth or more of the echoes, and 50 million
  frames were never acknowledged. Halving the singers per load machine avoided it; the clients have no remedy.
- **The second 1/10 run changed primary 6,320 times without a fault,** against 110 at 1/50, with gaps of up to
  750 ms. Its build also moves rooms off full threads, and its network was worse. The causes are not separated.
- **Its mixers began 4.2% of mixes late at 41% mean load.** Hosts and tunnels are suspected; dedicated
  machines would tell.
- **A store's cost per singer grows with the cluster,** from 5.7 to 10.8 us a frame. Each mixer's batches are
  split over all stores, so requests probably shrink towards one chunk.
- **Reading frames back runs at about 40 MB/s per coordinator,** on one thread, and takes half as long as the song or more.
