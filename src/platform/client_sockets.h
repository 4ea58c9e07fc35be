#pragma once

#include "base/path_sender.h"
#include "platform/udp_socket.h"

namespace cuckoo::platform {

/// Returns a client's UDP sockets and TLS tunnels. It may be destroyed at any time before `loop`.
std::unique_ptr<PathSender> create_client_sockets(EventLoop& loop, DatagramHandler handler);

}  // namespace cuckoo::platform
