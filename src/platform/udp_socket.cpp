#include "platform/udp_socket.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>

#include "base/log.h"
#include "platform/native_address.h"

namespace cuckoo::platform {
namespace {

namespace asio = boost::asio;
using asio::ip::udp;

/// The socket of one address family. Its pending receive operation keeps it alive.
struct FamilySocket : std::enable_shared_from_this<FamilySocket> {
  FamilySocket(EventLoop& loop, DatagramHandler handler)
      : socket(loop.get_io_context()), handler(std::move(handler)) {}

  void receive_next() {
    socket.async_receive_from(
        asio::buffer(buffer), source,
        [this, self = shared_from_this()](const boost::system::error_code& error, size_t size) {
          if (socket.is_open() && !error && size <= kMaxDatagramBytes) {
            handler(from_endpoint(source), ByteSpan(buffer.data(), size));
          }
          if (socket.is_open()) receive_next();
        });
  }

  asio::basic_datagram_socket<udp, asio::io_context::executor_type> socket;
  DatagramHandler handler;
  udp::endpoint source;
  /// The extra byte reveals a datagram that is too long.
  std::array<uint8_t, kMaxDatagramBytes + 1> buffer{};
};

class UdpSocket final : public DatagramSender {
 public:
  UdpSocket(EventLoop& loop, DatagramHandler handler, std::shared_ptr<Nat64PrefixCache> nat64)
      : loop_(loop), handler_(std::move(handler)), nat64_(std::move(nat64)) {
    if (!nat64_) return;
    handler_ = [handler = std::move(handler_), nat64 = nat64_](const SocketAddress& source,
                                                               ByteSpan datagram) {
      const std::optional<Nat64Prefix>& prefix = nat64->get_prefix();
      handler(prefix ? prefix->extract_address(source).value_or(source) : source, datagram);
    };
  }

  ~UdpSocket() override {
    for (const auto& family : families_) {
      if (family) family->socket.close();
    }
  }

  void send_datagram(const SocketAddress& destination, ByteSpan datagram) override {
    // IPv4 is tried first each time, so that it is used as soon as the device has it again.
    if (try_send_datagram(destination, datagram) || !nat64_ || !destination.is_ipv4()) return;
    nat64_->refresh_prefix(destination);
    if (const std::optional<Nat64Prefix>& prefix = nat64_->get_prefix())
      try_send_datagram(prefix->embed_address(destination), datagram);
  }

 private:
  /// Returns false if the device has no route to `destination`.
  bool try_send_datagram(const SocketAddress& destination, ByteSpan datagram) {
    const auto endpoint = to_endpoint<udp::endpoint>(destination);
    std::shared_ptr<FamilySocket>& family = families_[destination.is_ipv4() ? 0 : 1];
    const bool is_first_use = !family;
    if (is_first_use) family = std::make_shared<FamilySocket>(loop_, handler_);
    boost::system::error_code error;
    if (!family->socket.is_open()) {
      if (family->socket.open(endpoint.protocol(), error)) {
        if (is_first_use) log_error("cannot open a UDP socket: {}", error.message());
        return false;
      }
      family->socket.non_blocking(true);
      family->receive_next();
    }
    family->socket.send_to(asio::buffer(datagram.data(), datagram.size()), endpoint, 0, error);
    return error != asio::error::network_unreachable && error != asio::error::host_unreachable;
  }

  EventLoop& loop_;
  DatagramHandler handler_;
  std::shared_ptr<Nat64PrefixCache> nat64_;
  std::array<std::shared_ptr<FamilySocket>, 2> families_;
};

}  // namespace

std::unique_ptr<DatagramSender> create_udp_socket(EventLoop& loop, DatagramHandler handler) {
  return std::make_unique<UdpSocket>(loop, std::move(handler), nullptr);
}

std::unique_ptr<DatagramSender> create_nat64_udp_socket(EventLoop& loop, DatagramHandler handler,
                                                        std::shared_ptr<Nat64PrefixCache> nat64) {
  return std::make_unique<UdpSocket>(loop, std::move(handler), std::move(nat64));
}

}  // namespace cuckoo::platform
