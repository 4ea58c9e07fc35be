#include "platform/server/tunnel_relay.h"

#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include "platform/client_sockets.h"
#include "platform/files.h"
#include "platform/native_address.h"
#include "protocol/packet_type.h"

namespace cuckoo::platform {
namespace {

/// A relay in front of a UDP socket that stands for a mix thread, and echoes when polled.
class ThreadedTunnelRelayTest : public testing::Test {
 protected:
  static constexpr uint16_t kAdvertisedPort = 7500;
  using Datagram = std::vector<uint8_t>;

  void SetUp() override {
    const SocketAddress any_port = *parse_socket_address("127.0.0.1:0");
    NativeAddress native = to_native_address(any_port);
    socklen_t size = native.get_size();
    ASSERT_EQ(bind(thread_socket_.get(), &native.generic, size), 0);
    ASSERT_EQ(getsockname(thread_socket_.get(), &native.generic, &size), 0);
    tunnel_address_ = *relay_.listen(any_port);
    relay_.start({{kAdvertisedPort, to_socket_address(native)}});
  }

  void send_through_tunnel(uint16_t port, const Datagram& datagram) {
    sockets_->send_on_path({{.port = port}, tunnel_address_, port}, datagram);
  }

  void echo_until_received(size_t datagram_count) {
    const Time deadline = loop_.now() + 20s;
    while (received_.size() < datagram_count && loop_.now() < deadline) {
      loop_.run_until_ready(loop_.sleep_for(1ms));
      protocol::DatagramBuffer buffer;
      NativeAddress source{};
      socklen_t source_size = sizeof source;
      const ssize_t size = recvfrom(thread_socket_.get(), buffer.data(), buffer.size(), 0,
                                    &source.generic, &source_size);
      if (size > 0)
        sendto(thread_socket_.get(), buffer.data(), size, 0, &source.generic, source_size);
    }
  }

  static Datagram make_datagram(protocol::PacketType type, size_t size) {
    Datagram datagram(size, static_cast<uint8_t>(size));
    datagram[0] = static_cast<uint8_t>(type);
    return datagram;
  }

  std::vector<Datagram> received_;
  TunnelRelay relay_;
  SocketAddress tunnel_address_;
  EventLoop loop_;

 private:
  FileDescriptor thread_socket_{socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
  std::unique_ptr<PathSender> sockets_ =
      create_client_sockets(loop_, [this](const SocketAddress& /*source*/, ByteSpan datagram) {
        received_.emplace_back(datagram.begin(), datagram.end());
      });
};

TEST_F(ThreadedTunnelRelayTest, CarriesOnlyClientPacketsToAKnownThread) {
  const std::vector<Datagram> expected{
      make_datagram(protocol::PacketType::kHello, 69),
      make_datagram(protocol::PacketType::kUplink, kMaxDatagramBytes),
      make_datagram(protocol::PacketType::kUplink, 1)};
  send_through_tunnel(kAdvertisedPort + 1, make_datagram(protocol::PacketType::kHello, 70));
  send_through_tunnel(kAdvertisedPort, make_datagram(protocol::PacketType::kHeartbeat, 50));
  for (const Datagram& datagram : expected) send_through_tunnel(kAdvertisedPort, datagram);
  echo_until_received(expected.size());
  EXPECT_EQ(received_, expected);
  EXPECT_EQ(relay_.get_downlink_datagram_count(), expected.size());
}

TEST_F(ThreadedTunnelRelayTest, RefusesAnExpensiveKeyExchange) {
  for (const auto& [group, is_accepted] : {std::pair("P-256", true), {"ffdhe8192", false}}) {
    const TlsContext tls = create_empty_tls_context();
    ASSERT_EQ(SSL_CTX_set1_groups_list(tls.get(), group), 1);
    const auto connector = create_tcp_connector(loop_);
    const auto stream = loop_.run_until_ready(
        connector->connect(format_socket_address(tunnel_address_), tls, loop_.now() + 60s));
    EXPECT_EQ(static_cast<bool>(stream), is_accepted) << group;
  }
}

}  // namespace
}  // namespace cuckoo::platform
