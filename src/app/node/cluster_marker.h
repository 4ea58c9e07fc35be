#pragma once

#include <filesystem>

#include "base/scheduler.h"
#include "protocol/crypto.h"
#include "store/replica/store_node.h"

// A file outside data_dir that shows that a node's cluster has existed. It tells a missed mount or
// a lost disk from the first start of a cluster when etcd is empty too.

namespace cuckoo::node {

/// Not random, so that a map which is created anew after a loss of etcd accepts the old disks.
uint64_t derive_cluster_id(const protocol::Key& secret);

/// `owner_path` is a store's data_dir, or another node's cluster_secret_file.
std::filesystem::path get_cluster_marker_path(uint64_t cluster_id,
                                              const std::filesystem::path& owner_path);
/// True if the marker of any of `secrets` exists.
bool has_cluster_marker(const std::vector<protocol::Key>& secrets,
                        const std::filesystem::path& owner_path);

Detached write_cluster_marker_when_ready(Scheduler& scheduler, const store::StoreNode& store_node,
                                         std::filesystem::path path);
Detached write_cluster_marker_when_map_exists(Environment environment, std::filesystem::path path);

}  // namespace cuckoo::node
