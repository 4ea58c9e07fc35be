#pragma once

#include "platform/browser/websocket_server.h"
#include "platform/tcp.h"
#include "protocol/crypto.h"

namespace cuckoo::platform {

/// Accepts a mixer's browsers: WebTransport on a UDP port, and WebSocket on the same TCP port.
/// Construct it and listen before `loop` runs, and destroy it after `loop` has stopped.
class BrowserRelay {
 public:
  /// `threads` is as for MediaRouter.
  BrowserRelay(EventLoop& loop, const std::map<uint16_t, SocketAddress>& threads,
               const protocol::Key& cluster_secret);
  ~BrowserRelay();

  /// Returns the bound address. With a null `websocket_tls`, WebSocket is served without TLS.
  Result<SocketAddress> listen(const SocketAddress& address, TlsContext websocket_tls);

  /// These are callable from any thread.
  [[nodiscard]] size_t get_webtransport_count() const;
  [[nodiscard]] size_t get_websocket_count() const {
    return websocket_server_.get_connection_count();
  }
  [[nodiscard]] uint64_t get_downlink_datagram_count() const {
    return router_.get_downlink_datagram_count();
  }

 private:
  class QuicListener;

  EventLoop& loop_;
  const protocol::Key cluster_secret_;
  MediaRouter router_;
  WebSocketServer websocket_server_;
  std::vector<std::unique_ptr<Listener>> websocket_listeners_;
  std::vector<std::unique_ptr<QuicListener>> quic_listeners_;
};

}  // namespace cuckoo::platform
