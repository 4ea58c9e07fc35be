#pragma once

#include "app/config/node_config.h"
#include "store/client/cluster_recovery.h"

// `cuckoo cluster init` and `recover`. Both block, and use only the etcd settings of `config`.

namespace cuckoo::local_cluster {

/// Waits up to `timeout` for etcd. Fails with kConflict if it has a cluster.
Status initialize_cluster(const config::NodeConfig& config, Duration timeout = 1min);

Result<store::MapPointer> recover_cluster(const config::NodeConfig& config,
                                          store::RecoveryOptions options);

}  // namespace cuckoo::local_cluster
