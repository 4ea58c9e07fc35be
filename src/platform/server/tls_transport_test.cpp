#include "platform/server/tls_transport.h"

#include <gmock/gmock.h>

#include "cluster/keys.h"
#include "platform/server/cluster_tls.h"
#include "platform/test_port_reservation.h"

namespace cuckoo::platform {
namespace {

constexpr protocol::Key kOldSecret{1};
constexpr protocol::Key kNewSecret{2};

/// Echoes requests to the method "echo", and records them.
struct EchoNode {
  EchoNode(platform::EventLoop& loop, const std::vector<protocol::Key>& secrets,
           const std::string& listen_address = "127.0.0.1:0")
      : transport(loop, platform::create_tcp_connector(loop), secrets),
        address(format_socket_address(*transport.listen(*parse_socket_address(listen_address)))) {
    transport.set_method_handler("echo", [this](const std::string& request) {
      requests.push_back(request);
      return make_ready_future<Result<std::string>>(request);
    });
  }

  TlsTransport transport;
  std::string address;
  std::vector<std::string> requests;
};

/// The server has its own event loop, so that it can be frozen and restarted.
class TlsTransportTest : public testing::Test {
 public:
  struct Server {
    explicit Server(const std::vector<protocol::Key>& secrets, const std::string& address)
        : node(loop, secrets, address) {}
    platform::EventLoop loop;
    EchoNode node;
  };

  Transport::Reply call_echo(std::string request, Duration timeout = 60s) {
    return client.transport.call_method(address, "echo", std::move(request), timeout);
  }

  template <typename T>
  T wait_for(Future<T> future) {
    while (!future.is_ready()) {
      loop.run_until_ready(loop.sleep_for(100us));
      if (server && !is_frozen) server->loop.run_until_ready(server->loop.sleep_for(100us));
    }
    return future.take_value();
  }

  platform::EventLoop loop;
  EchoNode client{loop, {kOldSecret}};
  SocketAddress socket_address = *parse_socket_address("127.0.0.1:0");
  FileDescriptor port_reservation = reserve_tcp_port(socket_address);
  std::string address = format_socket_address(socket_address);
  std::optional<Server> server{std::in_place, std::vector{kOldSecret}, address};
  bool is_frozen = false;
};

TEST_F(TlsTransportTest, KeepsEachAddressInOrderAndReturnsErrors) {
  EchoNode second_server(loop, {kOldSecret});
  Transport& transport = client.transport;
  std::vector<std::string> requests;
  std::vector<Transport::Reply> replies;
  for (size_t index = 0; index < 100; ++index) {
    requests.push_back(std::string(index * 1000, 'x') + std::to_string(index));
    for (const std::string& destination : {address, second_server.address})
      replies.push_back(transport.call_method(destination, "echo", requests.back(), 60s));
  }
  for (size_t index = 0; index < replies.size(); ++index)
    EXPECT_EQ(*wait_for(replies[index]), requests[index / 2]);
  EXPECT_EQ(server->node.requests, requests);
  EXPECT_EQ(second_server.requests, requests);

  is_frozen = true;
  EXPECT_FALSE(wait_for(transport.call_method(address, "echo", "", 20ms)));
}

TEST_F(TlsTransportTest, RefusesANodeOfAnotherProtocolVersion) {
  const auto connector = create_tcp_connector(loop);
  for (const int version : {1, cluster::kProtocolVersion, cluster::kProtocolVersion + 1}) {
    const auto stream = wait_for(connector->connect(
        address, create_cluster_tls_context({kOldSecret}, version), loop.now() + 60s));
    EXPECT_EQ(static_cast<bool>(stream), version == cluster::kProtocolVersion) << version;
  }
}

TEST_F(TlsTransportTest, EachCallTimesOutAtItsOwnDeadline) {
  ASSERT_TRUE(wait_for(call_echo("connect", 20s)));
  is_frozen = true;
  Transport::Reply slow_call = call_echo("slow");
  Transport::Reply medium_call = call_echo("medium", 30ms);
  EXPECT_FALSE(wait_for(call_echo("fast", 10ms)));
  EXPECT_FALSE(wait_for(medium_call));
  is_frozen = false;
  EXPECT_TRUE(wait_for(slow_call));
}

TEST_F(TlsTransportTest, DeliversCallsInOrder) {
  std::vector<std::string> requests;
  std::vector<Transport::Reply> replies;
  for (size_t index = 0; index < 200; ++index) {
    requests.emplace_back(index == 7 ? Transport::kMaxMessageBytes : index * index, index);
    replies.push_back(call_echo(requests.back()));
  }
  for (size_t index = 0; index < requests.size(); ++index) {
    const Result<std::string> reply = wait_for(replies[index]);
    ASSERT_TRUE(reply) << reply.error().message;
    EXPECT_TRUE(*reply == requests[index]);
  }
  EXPECT_TRUE(server->node.requests == requests);
}

TEST_F(TlsTransportTest, ReturnsTheErrorOfAHandlerSlowerThanTheSilenceTimeout) {
  const Promise<Result<std::string>> promise;
  server->node.transport.set_method_handler("echo",
                                            [&](const auto&) { return promise.get_future(); });
  const Transport::Reply reply = call_echo("");
  wait_for(loop.sleep_for(RpcClient::kSilenceTimeout + 800ms));
  promise.resolve(Error{ErrorCode::kNoCapacity, "full"});
  const Error error = wait_for(reply).error();
  EXPECT_EQ(error.code, ErrorCode::kNoCapacity);
  EXPECT_EQ(error.message, "full");
}

TEST_F(TlsTransportTest, AcceptsOnlyListedSecrets) {
  server.emplace(std::vector{kNewSecret}, address);
  EXPECT_TRUE(wait_for(call_echo("a")).has_error(ErrorCode::kUnavailable));
  EXPECT_THAT(server->node.requests, testing::IsEmpty());
  server.emplace(std::vector{kNewSecret, kOldSecret}, address);
  EXPECT_TRUE(wait_for(call_echo("a")));
}

TEST_F(TlsTransportTest, ReconnectsToARestartedServer) {
  EXPECT_TRUE(wait_for(call_echo("a")));
  server.reset();
  EXPECT_FALSE(wait_for(call_echo("b")));
  EXPECT_TRUE(wait_for(call_echo("c")).has_error(ErrorCode::kUnavailable));
  server.emplace(std::vector{kOldSecret}, address);
  EXPECT_TRUE(wait_for(call_echo("d")));
  EXPECT_THAT(server->node.requests, testing::ElementsAre("d"));
}

TEST_F(TlsTransportTest, KeepsTheConnectionToAStalledServerAndSendsItNoMoreRequests) {
  ASSERT_TRUE(wait_for(call_echo("first")));
  is_frozen = true;
  EXPECT_EQ(wait_for(call_echo("sent")).error().code, ErrorCode::kUnknownOutcome);
  EXPECT_EQ(wait_for(call_echo("unsent", 10ms)).error().code, ErrorCode::kUnavailable);
  Transport::Reply held_call = call_echo("held");
  is_frozen = false;
  EXPECT_TRUE(wait_for(held_call));
  EXPECT_THAT(server->node.requests, testing::ElementsAre("first", "sent", "held"));
  Metrics metrics;
  client.transport.collect_metrics(metrics);
  EXPECT_EQ(
      std::ranges::find(metrics, "cuckoo_rpc_connection_attempts_total", &Metrics::value_type::name)
          ->value,
      1);
}

TEST_F(TlsTransportTest, BoundsTheQueueToAFrozenServerAndDisconnectsIt) {
  EXPECT_TRUE(wait_for(call_echo("first")));
  is_frozen = true;
  const Transport::Reply sent = call_echo("sent");
  const std::string large_request(Transport::kMaxMessageBytes, 'x');
  call_echo(large_request);
  const Transport::Reply unsent = call_echo("unsent");
  call_echo(large_request);
  EXPECT_THAT(wait_for(call_echo("refused")).error().message, testing::HasSubstr("is full"));
  EXPECT_TRUE(wait_for(call_echo(large_request + "x")).has_error(ErrorCode::kInvalidArgument));

  const Error error = wait_for(sent).error();
  EXPECT_EQ(error.code, ErrorCode::kUnknownOutcome);
  EXPECT_THAT(error.message, testing::HasSubstr("stopped responding"));
  EXPECT_TRUE(wait_for(unsent).has_error(ErrorCode::kUnavailable));
  is_frozen = false;
  EXPECT_TRUE(wait_for(call_echo("last")));
  EXPECT_THAT(server->node.requests, testing::Not(testing::Contains("unsent")));
}

}  // namespace
}  // namespace cuckoo::platform
