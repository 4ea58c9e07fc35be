#pragma once

#include <map>

#include "platform/udp_socket.h"

namespace cuckoo::platform {

/// A mix thread answers only members, and each at least once a second. A browser's connection is
/// closed once it has carried no answer for this long.
inline constexpr Duration kBrowserAnswerTimeout = 5s;

/// One browser connection's exchange with a mix thread.
class MediaRoute {
 public:
  MediaRoute(std::unique_ptr<DatagramSender> socket, const SocketAddress& thread_address)
      : socket_(std::move(socket)), thread_address_(thread_address) {}

  /// Drops what no client may send, such as a mixer's heartbeat.
  void send_uplink(ByteSpan datagram);

 private:
  std::unique_ptr<DatagramSender> socket_;
  SocketAddress thread_address_;
};

/// Connects browsers to the mix threads through local UDP sockets, one per connection. To a mix
/// thread, a browser is a client like any other.
class MediaRouter {
 public:
  /// Like create_udp_socket().
  using SocketFactory = std::function<std::unique_ptr<DatagramSender>(DatagramHandler)>;

  /// `threads` maps each port that a client may name to the address at which that thread receives.
  /// `count_downlink` is called for each datagram from a thread.
  MediaRouter(SocketFactory create_socket, std::map<uint16_t, SocketAddress> threads,
              std::function<void()> count_downlink)
      : create_socket_(std::move(create_socket)),
        threads_(std::move(threads)),
        count_downlink_(std::move(count_downlink)) {}

  /// Returns nothing unless `target` is "/v1/media/PORT" with a thread's port. `handler` receives
  /// the thread's datagrams, and may destroy the route.
  std::optional<MediaRoute> open_route(std::string_view target,
                                       std::function<void(ByteSpan)> handler);

 private:
  SocketFactory create_socket_;
  std::map<uint16_t, SocketAddress> threads_;
  std::function<void()> count_downlink_;
};

}  // namespace cuckoo::platform
