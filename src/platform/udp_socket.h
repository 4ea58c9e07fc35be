#pragma once

#include "base/datagram.h"
#include "platform/event_loop.h"

namespace cuckoo::platform {

using DatagramHandler = std::function<void(const SocketAddress& source, ByteSpan datagram)>;

/// Returns a client's UDP socket, which takes an ephemeral port for each address family when it
/// first sends to it. It may be destroyed at any time before `loop`, also from within `handler`.
std::unique_ptr<DatagramSender> create_udp_socket(EventLoop& loop, DatagramHandler handler);

}  // namespace cuckoo::platform
