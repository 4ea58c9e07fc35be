#pragma once

#include "base/datagram.h"
#include "platform/event_loop.h"
#include "platform/stream.h"

namespace cuckoo::platform {

/// Resolves host names and tries each address in turn.
std::shared_ptr<Connector> create_tcp_connector(EventLoop& loop);

/// Stops accepting when destroyed. Accepted streams stay open.
class Listener {
 public:
  virtual ~Listener() = default;
  [[nodiscard]] virtual SocketAddress get_address() const = 0;
};

using StreamHandler = std::function<void(StreamPointer)>;

/// Calls `handler` for each connection, after its handshake unless `tls` is null. Port 0 selects a
/// free port.
Result<std::unique_ptr<Listener>> listen_tcp(EventLoop& loop, const SocketAddress& address,
                                             TlsContext tls, StreamHandler handler);

}  // namespace cuckoo::platform
