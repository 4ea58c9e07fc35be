#pragma once

#include "cluster/node_directory.h"

namespace cuckoo::cluster {

/// Assigns the work whose cost would otherwise grow with the number of coordinators to a few of
/// them. Every node derives the same assignment from the directory. The coordinators that
/// registered first, in different racks, are chosen, so a new coordinator rarely changes it, and
/// a stall of etcd that expires every lease does not.
/// Correctness does not depend on agreement: any number of coordinators may have a role.
class CoordinatorRoles {
 public:
  static constexpr size_t kIndexerCount = 3;
  static constexpr size_t kRelayCount = 4;

  explicit CoordinatorRoles(const NodeDirectory& directory) : directory_(directory) {}

  /// Returns the RPC addresses of the coordinators that watch the room records.
  const std::vector<std::string>& list_indexers();
  /// Returns the RPC addresses of the coordinators that batch other nodes' commits.
  const std::vector<std::string>& list_relays();
  /// Returns the lowest protocol revision of all coordinators, each of which can become an indexer.
  uint32_t get_min_protocol_revision();
  size_t count_coordinators();

 private:
  void update_roles();

  const NodeDirectory& directory_;
  std::optional<uint64_t> directory_version_;
  std::vector<std::string> indexer_addresses_;
  std::vector<std::string> relay_addresses_;
  uint32_t min_protocol_revision_ = 0;
  size_t coordinator_count_ = 0;
};

}  // namespace cuckoo::cluster
