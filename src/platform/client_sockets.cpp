#include "platform/client_sockets.h"

#include "platform/tcp.h"
#include "platform/tunnel_stream.h"

namespace cuckoo::platform {
namespace {

constexpr Duration kTunnelConnectTimeout = 4s;
constexpr Duration kTunnelReconnectInterval = 500ms;

/// Connects when it first sends, and again after its connection has ended.
class TunnelSocket final : public DatagramSender {
 public:
  TunnelSocket(EventLoop& loop, const Path& path, DatagramHandler handler)
      : loop_(loop), path_(path), handler_(std::move(handler)) {}

  ~TunnelSocket() override {
    if (tunnel_) tunnel_->close();
  }

  void send_datagram(const SocketAddress& /*destination*/, ByteSpan datagram) override {
    if ((!tunnel_ || tunnel_->is_closed()) && loop_.now() >= next_connect_time_) {
      next_connect_time_ = loop_.now() + kTunnelReconnectInterval;
      tunnel_ = std::make_shared<TunnelStream>();
      const uint16_t port = path_.address.port;
      tunnel_->send_datagram(
          std::array{static_cast<uint8_t>(port), static_cast<uint8_t>(port >> 8)});
      run_tunnel(loop_, path_, tunnel_, handler_);
    }
    tunnel_->send_datagram(datagram);
  }

 private:
  static Detached run_tunnel(EventLoop& loop, Path path, std::shared_ptr<TunnelStream> tunnel,
                             DatagramHandler handler) {
    const std::shared_ptr<Connector> connector = create_tcp_connector(loop);
    // The certificate is not verified: the datagrams are encrypted and authenticated end to end,
    // as on UDP, and TLS only gets them through firewalls.
    auto connection =
        connector->connect(format_socket_address(*path.tunnel), create_empty_tls_context(),
                           loop.now() + kTunnelConnectTimeout);
    const Result<StreamPointer> stream = co_await connection;
    if (!stream) co_return tunnel->close();
    auto end = tunnel->run(*stream, std::bind_front(handler, path.address));
    co_await end;
  }

  EventLoop& loop_;
  const Path path_;
  const DatagramHandler handler_;
  std::shared_ptr<TunnelStream> tunnel_;
  Time next_connect_time_ = Time::min();
};

}  // namespace

std::unique_ptr<PathSender> create_client_sockets(EventLoop& loop, DatagramHandler handler) {
  const auto nat64 = std::make_shared<Nat64PrefixCache>(loop);
  // The discovery runs beside the join, so that the first datagram finds the prefix.
  nat64->refresh_prefix(*parse_socket_address("192.0.0.170:1"));
  return std::make_unique<SocketTable>(
      loop,
      [&loop, nat64,
       handler = std::move(handler)](const Path& path) -> std::unique_ptr<DatagramSender> {
        if (path.tunnel) return std::make_unique<TunnelSocket>(loop, path, handler);
        return create_nat64_udp_socket(loop, handler, nat64);
      });
}

}  // namespace cuckoo::platform
