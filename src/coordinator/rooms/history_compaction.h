#pragma once

#include "coordinator/rooms/indexer_client.h"

namespace cuckoo::coordinator {

/// While this coordinator is an indexer, compacts etcd's history to the revision that it read a
/// minute earlier. So the history stays while no indexer reaches etcd, and their watches can
/// resume.
Detached run_history_compaction(Environment environment, const IndexerClient& indexers);

}  // namespace cuckoo::coordinator
