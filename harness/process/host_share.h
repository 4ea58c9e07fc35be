#pragma once

#include "app/local_cluster/local_cluster.h"
#include "harness/load/host_layout.h"

namespace cuckoo::process {

/// This machine's part in a cluster on several hosts.
struct HostShare {
  /// The nodes' ports follow it, in the same order on every host.
  static constexpr uint16_t kShardPort = 7399;

  /// Every host's IP address, with kShardPort.
  std::vector<SocketAddress> addresses;
  size_t own_index = 0;
  /// From `cuckoo secrets generate`, and the same on every host.
  std::filesystem::path secrets_directory;
};

/// Fails if `workload` cannot run on `host_count` hosts.
Status validate_hosts(const workload::Workload& workload, size_t host_count);

/// Moves the planned nodes and etcd members of `cluster` to their hosts' addresses, and removes the
/// nodes of other hosts. Returns the coordinators' URLs, this host's preferred one first.
std::vector<std::string> keep_own_nodes(local_cluster::LocalCluster& cluster,
                                        const load::HostLayout& layout, const HostShare& share);

}  // namespace cuckoo::process
