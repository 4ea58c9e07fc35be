#pragma once

#include "app/config/node_config.h"
#include "platform/tls.h"

namespace cuckoo::config {

/// Returns a TLS context with the etcd credentials of `config`. Fails if an endpoint is malformed,
/// or is off loopback without mutual TLS.
Result<platform::TlsContext> create_etcd_tls_context(const NodeConfig& config);

}  // namespace cuckoo::config
