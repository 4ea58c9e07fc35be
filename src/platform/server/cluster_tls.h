#pragma once

#include <vector>

#include "platform/tls.h"
#include "protocol/crypto.h"

namespace cuckoo::platform {

/// Returns a context, for either side, for TLS 1.3 with a pre-shared key and an ephemeral key
/// exchange. It connects with the first of `cluster_secrets` and accepts any of them, from a peer
/// with the same `protocol_version`.
platform::TlsContext create_cluster_tls_context(const std::vector<protocol::Key>& cluster_secrets,
                                                int protocol_version);

}  // namespace cuckoo::platform
