#pragma once

#include "config/node_config.h"
#include "http/http.h"
#include "runtime/stream.h"

namespace cuckoo::config {

/// Returns an HTTP client with the etcd credentials of `config`. Fails if an endpoint is malformed,
/// or is off loopback without mutual TLS.
Result<std::unique_ptr<http::Client>> create_etcd_http_client(
    const NodeConfig& config, Scheduler& scheduler, std::shared_ptr<runtime::Connector> connector);

}  // namespace cuckoo::config
