#pragma once

#include <set>

#include "store/client/placement_map.h"

namespace cuckoo::store {

/// What this store's polls have shown of the other stores.
struct PeerHealth {
  void set_responsive(const std::string& address, bool is_responsive) {
    if (is_responsive) {
      unresponsive_addresses.erase(address);
    } else {
      unresponsive_addresses.insert(address);
    }
  }

  std::set<std::string> unresponsive_addresses;
  /// By node id, the last that each has answered with.
  std::map<std::string, pb::DiskVersion> disk_versions;
  /// Groups that have no read quorum.
  GroupSet waiting_groups;
};

}  // namespace cuckoo::store
