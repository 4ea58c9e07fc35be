#pragma once

#include "coordinator/rooms/indexer_client.h"

namespace cuckoo::coordinator {

/// While this coordinator is an indexer, compacts etcd's history to the revision that it read a
/// minute earlier. So the history stays while no indexer reaches etcd, and their watches can
/// resume. It also stays while `index` replays it and gains on etcd.
Detached run_history_compaction(Environment environment, const IndexerClient& indexers,
                                const RoomIndex& index);

/// Once `index` is loaded, compacts to the checkpoint that an earlier indexer wrote at its start,
/// if that is a minute old, and writes the next. So indexers that keep restarting also compact.
Detached compact_to_checkpoint(Environment environment, const RoomIndex& index);

}  // namespace cuckoo::coordinator
