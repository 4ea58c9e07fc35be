#include "harness/real_testbed/client_sockets.h"

#include <gmock/gmock.h>

#include <set>

namespace cuckoo::load {
namespace {

/// Stands for a mixer on loopback.
class EchoServer {
 public:
  EchoServer() {
    platform::NativeAddress native =
        platform::to_native_address(*parse_socket_address("127.0.0.1:1"));
    native.ipv4.sin_port = 0;
    socklen_t size = native.get_size();
    EXPECT_EQ(bind(socket_.get(), &native.generic, size), 0);
    getsockname(socket_.get(), &native.generic, &size);
    address = platform::to_socket_address(native);
  }

  /// Returns the source of the next datagram.
  SocketAddress echo_datagram(size_t copy_count = 1) {
    platform::NativeAddress source{};
    socklen_t source_size = sizeof source;
    std::array<char, kMaxDatagramBytes> bytes;
    const ssize_t size =
        recvfrom(socket_.get(), bytes.data(), bytes.size(), 0, &source.generic, &source_size);
    for (size_t index = 0; index < copy_count; ++index)
      sendto(socket_.get(), bytes.data(), size, 0, &source.generic, source_size);
    return platform::to_socket_address(source);
  }

  SocketAddress address;

 private:
  platform::FileDescriptor socket_{socket(AF_INET, SOCK_DGRAM, 0)};
};

class ClientSocketsTest : public testing::TestWithParam<std::optional<ClientNetworkPrefix>> {
 protected:
  /// Opens an endpoint and sends its name.
  std::unique_ptr<DatagramSender> send_name(const std::string& name) {
    auto endpoint = sockets.open_endpoint(
        working_set, [this, name](Time, const SocketAddress& source, ByteSpan datagram) {
          // Another test's mixer can still be sending to a port that this endpoint now has.
          if (source != server.address) return;
          EXPECT_EQ(as_string_view(datagram), name);
          ++reply_count;
        });
    endpoint->send_datagram(server.address, as_byte_span(name));
    return endpoint;
  }

  Status status;
  ClientSockets sockets{GetParam(), status};
  WorkingSet working_set;
  EchoServer server;
  size_t reply_count = 0;
};

TEST_P(ClientSocketsTest, GivesEachClientItsOwnAddressAndReplies) {
  constexpr size_t kClientCount = 400;
  std::vector<std::unique_ptr<DatagramSender>> endpoints;
  std::set<SocketAddress> addresses;
  for (size_t index = 0; index < kClientCount; ++index) {
    endpoints.push_back(send_name(std::to_string(index)));
    addresses.insert(server.echo_datagram());
  }
  EXPECT_EQ(addresses.size(), kClientCount);
  // A closed endpoint's reply reaches nobody else.
  endpoints[1].reset();
  sockets.receive_datagrams({});
  EXPECT_EQ(reply_count, kClientCount - 1);
  EXPECT_TRUE(status);
}

TEST_P(ClientSocketsTest, ReportsAnOverflowedReceiveBuffer) {
  const std::string name(1000, 'a');
  const auto endpoint = send_name(name);
  server.echo_datagram(10'000);
  sockets.receive_datagrams({});
  endpoint->send_datagram(server.address, as_byte_span(name));
  server.echo_datagram();
  sockets.receive_datagrams({});
  EXPECT_TRUE(status.has_error(ErrorCode::kNoCapacity));
}

INSTANTIATE_TEST_SUITE_P(Networks, ClientSocketsTest,
                         testing::Values(std::nullopt, ClientNetworkPrefix{127, 64}));

}  // namespace
}  // namespace cuckoo::load
