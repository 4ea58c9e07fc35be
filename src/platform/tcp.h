#pragma once

#include "platform/bound_socket.h"
#include "platform/event_loop.h"
#include "platform/stream.h"

namespace cuckoo::platform {

/// Returns the first plain connection to any of `addresses`, which is not empty. The address
/// families alternate, and each attempt has a start of 250 ms over the next.
Future<Result<StreamPointer>> connect_to_any(EventLoop& loop, std::vector<SocketAddress> addresses,
                                             Time deadline);

/// Returns the endpoints of "HOST:PORT", whose host is a name or an IP address.
Future<Result<std::vector<SocketAddress>>> resolve_address(EventLoop& loop, std::string address,
                                                           Time deadline);

/// Resolves host names, and connects like connect_to_any().
std::shared_ptr<Connector> create_tcp_connector(EventLoop& loop);

/// Stops accepting when destroyed. Accepted streams stay open.
class Listener {
 public:
  virtual ~Listener() = default;
  [[nodiscard]] virtual SocketAddress get_address() const = 0;
};

using StreamHandler = std::function<void(StreamPointer)>;
/// Like HandshakePacer::schedule_step().
using HandshakeScheduler = std::function<bool(const SocketAddress&, std::function<void()>)>;

/// Calls `handler` for each connection of a listening `socket`, after its handshake unless `tls` is
/// null. The listener closes `socket`. With `handshake_scheduler`, `tls` is limited to the key
/// exchanges that take about a millisecond.
std::unique_ptr<Listener> accept_tcp(EventLoop& loop, int socket, TlsContext tls,
                                     StreamHandler handler,
                                     HandshakeScheduler handshake_scheduler = nullptr);

/// Combines bind_socket() and accept_tcp().
Result<std::unique_ptr<Listener>> listen_tcp(EventLoop& loop, const SocketAddress& address,
                                             TlsContext tls, StreamHandler handler);

}  // namespace cuckoo::platform
