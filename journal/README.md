# Journal

One file per design decision: the problem, every option with its numbers, and the wrong guesses. Entries describe the code of their time; [the manual](../README.md#documentation) describes today's.
[`bugs/`](bugs) has one file per bug, and the [known issues](../README.md#known-issues) say which are open. [The first pass over the bugs of 0.2.0](bug-round-1.md) sums up their fixes, and [the second](bug-round-2.md) those of overload and the peak.

## Song clock and live audio

- [Steering and the client's audio path](steering.md)
- [The deadline rule and singer lead](deadline.md)
- [Loss repair](loss-repair.md)
- [Congestion control](congestion-control.md)
- [The client's Opus settings](uplink-profile.md)
- [Paths](paths.md)
- [Stalls of the mix thread](stalls.md)
- [Stalls that mixers share](shared-stalls.md)

## Mixing

- [The baseline](baseline.md)
- [Mixing in the MDCT domain](mdct-mixing.md)
- [Meeting the per-band gate](mix-quality.md)
- [Making the CELT coder fast](celt-vectorization.md)
- [The CELT engine on Intel: stalls and dependency chains](celt-latency.md)

## Capacity

- [The mixer's roofline](mixer-roofline.md)
- [Where a singer-frame's time goes](frame-cost.md)
- [A mix thread's work per packet and per room](mixer-hot-path.md)
- [A mixer's resident memory](mixer-memory.md)
- [Kernel I/O in the mix threads](udp-io.md)
- [AF_XDP](af-xdp.md)
- [The cost of a mixer's control thread](control-thread.md)
- [The room work of a mixer's control thread](room-work.md)
- [The cost of saving frames on a mixer](saving-path.md)
- [A cache of small blocks in the servers](block-cache.md)
- [What the fixes on the frame path cost](frame-path-cost-of-fixes.md)
- [The price of a seat](seat-price.md)
- [Overload in the worst case](worst-case-overload.md)
- [Slow commands in a full cluster](command-bursts.md)

## Failover and commands

- [When a standby takes over](failover.md)
- [Separating mixing from owning](backup-mixing.md)
- [Mixers that are slow, unequal or starved](slow-mixers.md)
- [The loss of a zone](zone-loss.md)
- [Announcing a command ahead of its effect](command-order.md)
- [Capture fences instead of the save lease](capture-fences.md)
- [A room refuses what it cannot remember](bounded-room-lists.md)
- [One protocol version per cluster](version-boundary.md)

## Take store

- [Sealing and repairing takes](take-store-replication.md)
- [Where a store keeps its chunks](take-store-disk.md)
- [When a replica may be trusted](take-store-trust.md)
- [A restarted store never skips a replica](take-store-quorum-without-exceptions.md)
- [An unchecked disk does not vote](take-store-unchecked-disks.md)
- [An erasure is recorded by its user](erasure-by-subject.md)
- [Revisions of a take](take-revisions.md)
- [A store's CPU and memory](take-store-cost.md)
- [A store's cost must not follow its history](take-store-history.md)
- [Storing a mix and revocations with a take](take-annotations.md)

## Clients

- [The client's spool](spool.md)
- [The spool says what it does not know](spool-unknown-outcome.md)
- [Late upload](late-upload.md)
- [Refusing a frame without stalling its client](refused-frames.md)
- [Only a final fact refuses a frame](final-refusals.md)
- [Audio that was not captured](missed-audio.md)
- [Reading audio files](audio-files.md)
- [The client in WebAssembly](browser-build.md)
- [The browser's transport](browser-transport.md)
- [Keeping a browser's voice on the beat](browser-beat.md)
- [Invitations and the room page](invitations.md)
- [Who a guest is](guest-identity.md)

## Control plane

- [Admission and retries in the coordinator](coordinator.md)
- [Only an operator creates a cluster or replaces its etcd](cluster-incarnation.md)
- [A node trusts etcd only along unbroken connections](etcd-periods.md)
- [What the nodes assumed of etcd](etcd-mismatches.md)
- [What a write costs etcd](etcd-write-cost.md)
- [etcd's memory and descriptors under a light load](etcd-memory.md)
- [Where the events are stored](durable-events.md)
- [The control plane under the peak's churn](control-plane-load.md)
- [What etcd and the coordinators spend](control-plane-cost.md)
- [Bursts and overloads of the control plane](control-plane-overload.md)
- [Extra work is paid from successful calls](retry-budgets.md)
- [Traffic per node in a growing cluster](cluster-growth.md)
- [A node's path to etcd](etcd-path.md)
- [Waves of stops](waves.md)
- [Towards the peak on separate machines](peak.md)
- [Where the time goes at the peak](peak-timeline.md)

## Archive and sharing

- [Moving takes to object storage](archive.md)
- [One guard before the object store](archive-guard.md)
- [A saved mix is decided once](saved-mix-decisions.md)
- [A song commits by its entry](song-commits.md)
- [The archive and old disks](archive-old-disks.md)
- [The archive's CPU and throughput](archive-cost.md)
- [Downloads must not delay admission](downloads.md)
- [Export renders independent blocks](export-blocks.md)
- [Which pass is rendered](passes.md)
- [Limiting the true peak of a mix](true-peak.md)
- [Renditions: loudness and length before the first chunk](renditions.md)
- [Render once](render-once.md)
- [Reading a take for every range request](sharing-reads.md)
- [Webhooks, and a log of 48 hours](webhooks.md)
- [Path prefixes, letter case and NAT64](ordinary-deployments.md)
- [The loudness and the first audio of long or uneven takes](rendition-levels.md)

## Testing

- [One load driver for real and simulated runs](load-generator.md)
- [Position markers](markers.md)
- [Injecting faults into real processes](real-faults.md)
- [Checks as strict as the promises](strict-checks.md)
- [The independent audit](audit.md)
- [Traces of the seeds that miss time and quality limits](traces-of-failing-seeds.md)
- [The reproduction scripts became a regression suite](regression-suite.md)
- [Fitting CI into two cores](ci-build-cost.md)
- [ThreadSanitizer and RocksDB](tsan-rocksdb.md)
- [Figures of release 0.1.0](release-0.1.0-figures.md)
- [The release check of the archive and sharing](release-check-archive.md)
- [The release check of upgrades, installations and browsers](release-check-clients.md)
- [Release check: rooms, commands, takes, events and stores](release-check-core.md)

## Code structure

- [Splitting the largest classes](class-splits.md)
