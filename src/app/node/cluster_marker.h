#pragma once

#include <filesystem>

#include "base/scheduler.h"
#include "store/replica/store_node.h"

// A file outside data_dir that shows that a store's cluster has existed. It tells a missed mount or
// a lost disk from the first start of a cluster when etcd is empty too.

namespace cuckoo::node {

std::filesystem::path get_cluster_marker_path(uint64_t cluster_id,
                                              const std::filesystem::path& data_dir);

Detached write_cluster_marker_when_ready(Scheduler& scheduler, const store::StoreNode& store_node,
                                         std::filesystem::path path);

}  // namespace cuckoo::node
