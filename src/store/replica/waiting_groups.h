#pragma once

#include "store/replica/sync_peers.h"

namespace cuckoo::store {

/// The groups of a store that have no quorum until a silent or unverified store returns.
struct WaitingGroups {
  GroupSet groups;
  /// By node id, how many of them have no quorum without that store.
  std::map<std::string, uint32_t> counts;
};

WaitingGroups find_waiting_groups(Replica& replica, const SyncPeers& peers);

}  // namespace cuckoo::store
