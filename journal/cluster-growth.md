# Traffic per node in a growing cluster

The goal is that 1,000 mixers and 300 stores cost each node no more traffic than 300 and 100. The earlier test had three stores at every size and counted no bytes.
All figures are simulated, per second on the busiest node, from one run each, with empty rooms. Pairs are the small cluster, then the large one.

| What grew | Change | Before | After |
|---|---|---|---|
| An indexer pinged every store once a second | At most 100 pings a second | 594, 831 messages | 607, 606 |
| Each answer to a store's poll listed every store's process number: 2.2 kB, then 6.8 kB | It lists those of both sides' groups | 252, 905 kB | 91, 99 kB |
| A mixer probes the stores of its standby rooms, and its peers' ranges of room ids were far apart | Ranges follow the ring | 235, 277 messages | 213, 135 |
| A mixer probed each unhealthy store every 350 ms, so a zone's loss cost it 286 probes a second (calculated) | Stores that no room needs share 80 | 170 with 60 silent stores | Under 90 |

The second and third changes were measured together, and their "before" over 6 s instead of 15 s, which overstates the large cluster (below).

**Wrong guesses.** The first runs counted for 2 s, and showed mixers and stores as cheaper in the large cluster. With 300 stores, each node contacts the unrelated ones every 15 s, all in the same round,
and that window missed the round. A window of 6 s had it. The same first runs showed coordinators' bytes as nine times higher, which was the event log's work on the rooms just created.

**Still growing.** The busiest store's bytes rise by 9%. From reading, that store maintains the map, and reads all reports once a second; the large cluster also has 11% more mixers per store.
A longer interval would have to stay below the controller's observation gap of 4 s, and was not tried. etcd's messages triple, with the leases and the stores' reports.
