#include "platform/browser/browser_relay.h"

#include <fmt/core.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>
#include <boost/asio/ip/v6_only.hpp>

#include "platform/browser/webtransport_server.h"
#include "platform/native_address.h"

namespace cuckoo::platform {

class BrowserRelay::QuicListener final : public DatagramSender {
 public:
  explicit QuicListener(BrowserRelay& relay)
      : socket_(relay.loop_.get_io_context()),
        server_(relay.loop_, *this, relay.router_, relay.cluster_secret_) {}

  Status listen(const SocketAddress& address) {
    // All browsers share the socket. The kernel limits this to net.core.rmem_max.
    constexpr int kReceiveBufferBytes = 4 << 20;
    const auto endpoint = to_endpoint<Udp::endpoint>(address);
    boost::system::error_code error;
    error = socket_.open(endpoint.protocol(), error);
    if (!error && !address.is_ipv4())
      error = socket_.set_option(boost::asio::ip::v6_only(true), error);
    if (!error)
      error = socket_.set_option(Udp::socket::receive_buffer_size(kReceiveBufferBytes), error);
    if (!error) error = socket_.non_blocking(true, error);
    if (!error) error = socket_.bind(endpoint, error);
    if (error) {
      return Error{ErrorCode::kUnavailable,
                   fmt::format("cannot listen on UDP {}: {}", format_socket_address(address),
                               error.message())};
    }
    receive_next();
    return {};
  }

  void send_datagram(const SocketAddress& destination, ByteSpan packet) override {
    boost::system::error_code ignored;
    socket_.send_to(boost::asio::buffer(packet.data(), packet.size()),
                    to_endpoint<Udp::endpoint>(destination), 0, ignored);
  }

  [[nodiscard]] size_t get_connection_count() const { return server_.get_connection_count(); }

 private:
  using Udp = boost::asio::ip::udp;

  void receive_next() {
    socket_.async_receive_from(boost::asio::buffer(buffer_), source_,
                               [this](const boost::system::error_code& error, size_t size) {
                                 if (error == boost::asio::error::operation_aborted) return;
                                 if (!error)
                                   server_.receive_packet(from_endpoint(source_),
                                                          {buffer_.data(), size});
                                 receive_next();
                               });
  }

  boost::asio::basic_datagram_socket<Udp, boost::asio::io_context::executor_type> socket_;
  Udp::endpoint source_;
  std::array<uint8_t, 1500> buffer_{};
  WebTransportServer server_;
};

BrowserRelay::BrowserRelay(EventLoop& loop, const std::map<uint16_t, SocketAddress>& threads,
                           const protocol::Key& cluster_secret)
    : loop_(loop),
      cluster_secret_(cluster_secret),
      router_(std::bind_front(create_udp_socket, std::ref(loop)), threads),
      websocket_server_(loop, router_) {}

BrowserRelay::~BrowserRelay() = default;

Result<SocketAddress> BrowserRelay::listen(const SocketAddress& address, TlsContext websocket_tls) {
  auto websocket_listener = listen_tcp(
      loop_, address, std::move(websocket_tls),
      std::bind_front(&WebSocketServer::serve_stream, &websocket_server_), !address.is_ipv4());
  if (!websocket_listener) return websocket_listener.error();
  const SocketAddress bound_address = (*websocket_listener)->get_address();
  auto quic_listener = std::make_unique<QuicListener>(*this);
  if (const Status status = quic_listener->listen(bound_address); !status) return status.error();
  websocket_listeners_.push_back(std::move(*websocket_listener));
  quic_listeners_.push_back(std::move(quic_listener));
  return bound_address;
}

size_t BrowserRelay::get_webtransport_count() const {
  size_t count = 0;
  for (const auto& listener : quic_listeners_) count += listener->get_connection_count();
  return count;
}

}  // namespace cuckoo::platform
