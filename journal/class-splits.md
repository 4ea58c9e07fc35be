# Splitting the largest classes

A design review found classes with several jobs among the ten largest. Each was split by the state that its parts own, without a change of behaviour.

| Class | Lines before | Parts |
|---|---|---|
| `MixRoom` | 1,047 | `AnnouncedState`, `SeatChannel`, `TickSchedule`, `TickMixer`, `FrameSaver`, `AdvertisedHealth`, `HelloFilter`; the stateless `uplink`, `downlink` and `relay` |
| `MediaChannel` | 709 | `MixerLinks`, `LinkClock`, `FailoverAlarm`, `StreamPolicy`, `PlacementMonitor`, `MixReceiver`, `CaptureCursor` |
| `ChunkReplicator` | 573 | `StoreHealthTable`, `SavedChunkIndex` |
| `SpooledTake` | 560 | `FrameQueue`, `FrameTotals`, `missing_frames` |
| `EventFeed` | 541 | `EventMirror`, `EventEraser`, `EventCompactor` |
| `Database` | 483 | `RecordIndex`, `disk_job` |
| `ApiRouter` | 475 | `RequestParser`, `RouteMetrics` |
| `RoomSession` | 474 | `RoomFollower`, `CaptureGate`, `JoinPolicy` |
| `CapacityPlanner` | 462 | `StandbySelector` |
| `Synchronizer` | 457 | `SyncPeers`, `GroupVerifier`, `waiting_groups` |

Lines are those of the header and of every file that defines a method.

## MixRoom's memory layout

Every packet prefetches the room's header and one line per seat, so the split could not add much to either.

- Handlers as objects that each hold references to their collaborators would have added about 25 pointers, or three cache lines, to the header (estimated, not built). The handlers are therefore functions of one `RoomContext`, and `FrameSaver` and `TickMixer` take it as an argument.
- One array per part would have added a line per seat and part. `SeatChannel` is instead a field of the seat.

Measured with callgrind inside `MixThread::poll`, `receive_datagram` and `prefetch_receivers`, on `workloads/wired.toml` simulated with 8 rooms for 8 s and no codec: 142.8 million instructions before, 140.3 million after. Cache misses were not measured.

## Evidence

The simulator is deterministic, so `history.bin`, `report.json` and the nodes' logs were compared by hash before and after.

- `MixRoom`: identical in all 185 workloads that finished, of the regressions, the fault scenarios (16 seats per thread) and the demo.
- The other splits: identical in the same fault scenarios, the demo and every second regression, 118 workloads.
- `zone-loss` timed out before the change on the loaded machine, so it was not compared.
- The simulator does not run `Database`, and only part of `ApiRouter` and `EventFeed`. They rely on their module tests.

## Second review

A second review found more classes with several jobs. The last three rows reached the ten largest after the first four were split.

| Class | Lines before | Parts |
|---|---|---|
| `SpooledTake` | 485 | `UnknownTakes` |
| `MixThread` | 439 | `DatagramRouter`, `RoomSchedule` |
| `PlacementController` | 409 | `StoreFailureDetector` |
| `TakeReader` | 406 | `FrameReader`, `StemRangeRestorer` |
| `TakeAssembler` | 407 | `OpenTakeHasher` |
| `RoomPlacer` | 381 | `RoomDiscarder` |
| `PeerSet` | 378 | `FailoverReserve` |

`UnknownTakes` derives from `SpooledTake`, because the spool logs, recovers and schedules it like a take. Only its uploads differ.

- `history.bin` and `report.json` were identical before and after in 53 simulated workloads: every third regression (44), eight fault scenarios (40 seats per thread) and the demo.
- The callgrind measurement above, repeated for the split of `MixThread`: 139.7 million instructions before, 140.0 million after. Cache misses were not measured.
- `EtcdGuard` then gave its checks to `EtcdVerifier`. It forwards 14 of their methods, which was first taken for a reason not to split it.

## Not split

A third review found several jobs in two classes that had moved up into the ten largest: `UploadingSpool` (recovery of logs; pacing of uploads) and `WebhookSender` (its cursor; concurrency; gaps).

- `RoomLog` has one job, which is to commit and then announce a room's events. Its queue, ledger, scheduler and stored record are classes already.
