#pragma once

#include "base/datagram.h"
#include "platform/event_loop.h"
#include "platform/nat64.h"

namespace cuckoo::platform {

using DatagramHandler = std::function<void(const SocketAddress& source, ByteSpan datagram)>;

/// Returns a client's UDP socket, which takes an ephemeral port for each address family when it
/// first sends to it. It may be destroyed at any time before `loop`, also from within `handler`.
std::unique_ptr<DatagramSender> create_udp_socket(EventLoop& loop, DatagramHandler handler);

/// As above, and reaches an IPv4 address that has no route through the network's translator.
std::unique_ptr<DatagramSender> create_nat64_udp_socket(EventLoop& loop, DatagramHandler handler,
                                                        std::shared_ptr<Nat64PrefixCache> nat64);

}  // namespace cuckoo::platform
