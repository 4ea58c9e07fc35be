#pragma once

#include "app/config/node_config.h"
#include "platform/server/tunnel_relay.h"

namespace cuckoo::node {

/// Makes `relay` listen as `config` says, and returns the addresses that clients connect to.
Result<std::vector<SocketAddress>> open_tunnel_listeners(const config::NodeConfig& config,
                                                         platform::TunnelRelay& relay);

/// Where this host reaches a socket that is bound to `address`.
SocketAddress get_local_address(SocketAddress address);

}  // namespace cuckoo::node
