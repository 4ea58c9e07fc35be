#pragma once

#include <vector>

#include "platform/tls.h"
#include "protocol/crypto.h"

namespace cuckoo::platform {

/// Returns a context, for either side, for TLS 1.3 with a pre-shared key and an ephemeral key
/// exchange. It connects with the first of `cluster_secrets` and accepts any of them.
platform::TlsContext create_cluster_tls_context(const std::vector<protocol::Key>& cluster_secrets);

}  // namespace cuckoo::platform
