#pragma once

#include "app/config/node_config.h"

namespace cuckoo::node {

class Platform;

/// Runs one node in this process, logging to standard error. SIGTERM drains it first; SIGINT or a
/// second SIGTERM stops it at once.
Status run_node(const config::NodeConfig& config);
Status run_node(const config::NodeConfig& config, Platform& platform);

}  // namespace cuckoo::node
