// Runs a mix thread's AF_XDP path against the kernel's own stack, across a veth pair between two
// new namespaces.

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <poll.h>

#include <future>

#include "harness/process/network_namespace.h"
#include "harness/tap/packet_tap.h"
#include "platform/event_loop.h"
#include "platform/server/mix_thread.h"
#include "platform/server/scheduling.h"
#include "protocol/packet_type.h"

namespace cuckoo::process {
namespace {

using platform::MediaSocket;

/// Echoes each datagram, and blocks while `is_frozen`.
struct FreezableEchoLoop final : MixLoop {
  void receive_datagram(Time time, const SocketAddress& source, ByteSpan datagram) override {
    last_arrival_time = time;
    ++received_count;
    sender->send_datagram(source, datagram);
  }
  Time poll(Time now) override {
    is_frozen.wait(true);
    return now + 1ms;
  }

  DatagramSender* sender = nullptr;
  std::atomic<bool> is_frozen = false;
  std::atomic<Time> last_arrival_time;
  std::atomic<size_t> received_count = 0;
};

struct EchoServer {
  ~EchoServer() { set_frozen(false); }

  void set_frozen(bool is_frozen) {
    loop.is_frozen = is_frozen;
    loop.is_frozen.notify_all();
  }
  [[nodiscard]] double get_metric(std::string_view name) const {
    Metrics metrics;
    thread.collect_metrics(metrics);
    return std::ranges::find(metrics, name, &Metric::name)->value;
  }

  std::unique_ptr<platform::XdpProgram> program;
  FreezableEchoLoop loop;
  platform::MixThread thread;
};

/// Returns the next datagram, or nothing after `timeout`.
std::optional<std::string> receive_text(const MediaSocket& socket, Duration timeout) {
  pollfd request{socket.get_descriptor(), POLLIN};
  if (poll(&request, 1, static_cast<int>(timeout / 1ms)) != 1) return std::nullopt;
  std::string text(kMaxDatagramBytes, '\0');
  const ssize_t size = recv(request.fd, text.data(), text.size(), 0);
  return size < 0 ? std::nullopt : std::optional(text.substr(0, size));
}

void send_text(MediaSocket& socket, const SocketAddress& destination, std::string_view text) {
  socket.queue_datagram(destination, as_byte_span(text));
  socket.flush();
}

struct XdpTestFamily {
  std::string server_ip;
  /// Behind the gateway.
  std::string client_ip;
  std::string gateway_ip;
};

class RealProcessXdpPathTest : public testing::TestWithParam<XdpTestFamily> {
 public:
  void SetUp() override {
    Result<NetworkNamespace> created = NetworkNamespace::create();
    if (!created) GTEST_SKIP() << created.error().message;
    server_namespace = std::move(*created);
    client_namespace = std::move(*NetworkNamespace::create());
    run_script(*client_namespace, fmt::format(R"(
      echo 0 >/proc/sys/net/ipv6/conf/default/accept_dad
      ip link add gateway type veth peer name media netns {}
      ethtool -K gateway tx off
      ip address add 192.0.2.2/24 dev gateway
      ip address add 2001:db8::2/64 dev gateway
      ip address add 198.51.100.1/32 dev lo
      ip address add 2001:db8:1::1/128 dev lo
      ip link set lo up
      ip link set gateway up)",
                                              server_namespace->get_path()));
    run_script(*server_namespace, R"(
      echo 0 >/proc/sys/net/ipv6/conf/media/accept_dad
      ip address add 192.0.2.1/24 dev media
      ip address add 2001:db8::1/64 dev media
      ip link set lo up
      ip link set media up
      ip route add default via 192.0.2.2
      ip route add default via 2001:db8::2)");
    client = open_socket(*client_namespace, GetParam().client_ip + ":0");
    start_server();
  }

  static void run_script(const NetworkNamespace& network_namespace, const std::string& script) {
    const Status status = network_namespace.run_script(script);
    ASSERT_TRUE(status) << status.error().message;
  }

  static auto call_in(const NetworkNamespace& network_namespace, const auto& function) {
    return std::async(std::launch::async,
                      [&] {
                        network_namespace.enter_namespace();
                        return function();
                      })
        .get();
  }

  static std::unique_ptr<MediaSocket> open_socket(const NetworkNamespace& network_namespace,
                                                  const std::string& address) {
    return call_in(network_namespace,
                   [&] { return std::move(*MediaSocket::open(*parse_socket_address(address))); });
  }

  void start_server(std::vector<int> cores = {}) {
    server = std::make_unique<EchoServer>();
    server->loop.sender = &server->thread;
    call_in(*server_namespace, [&] {
      ASSERT_TRUE(server->thread.listen(server_address));
      auto program = platform::XdpProgram::attach("media", 1);
      ASSERT_TRUE(program) << program.error().message;
      server->program = std::move(*program);
      const Status status = server->thread.enable_xdp(*server->program, 0, /*seat_limit=*/700);
      ASSERT_TRUE(status) << status.error().message;
      server->thread.start(server->loop, 0, cores);
    });
  }

  bool exchange_text(MediaSocket& socket, const std::string& text, Duration timeout = 10s) {
    send_text(socket, server_address, text);
    std::optional<std::string> reply;
    do reply = receive_text(socket, timeout);
    while (reply && reply != text);
    return reply.has_value();
  }

  /// Expects every datagram to return, and enough of them through AF_XDP in both directions.
  void expect_xdp_exchanges() {
    const auto get_count = [&] {
      return std::min(server->get_metric("cuckoo_xdp_received_datagrams_total"),
                      server->get_metric("cuckoo_xdp_sent_datagrams_total"));
    };
    const double expected_count = get_count() + 50;
    for (size_t size = kMaxDatagramBytes; size > 0 && get_count() < expected_count; --size) {
      ASSERT_TRUE(exchange_text(*client, std::string(size, static_cast<char>(size)))) << size;
    }
    EXPECT_GE(get_count(), expected_count);
  }

  /// Expects another port of the server's address to receive and send.
  void expect_other_traffic() {
    const auto other = open_socket(*server_namespace, GetParam().server_ip + ":7501");
    const auto sender = open_socket(*client_namespace, GetParam().client_ip + ":0");
    send_text(*sender, other->get_address(), "request");
    EXPECT_EQ(receive_text(*other, 10s), "request");
    send_text(*other, sender->get_address(), "response");
    EXPECT_EQ(receive_text(*sender, 10s), "response");
  }

  const SocketAddress server_address = *parse_socket_address(GetParam().server_ip + ":7500");
  std::optional<NetworkNamespace> server_namespace;
  std::optional<NetworkNamespace> client_namespace;
  std::unique_ptr<MediaSocket> client;
  std::unique_ptr<EchoServer> server;
};

TEST_P(RealProcessXdpPathTest, ServesRemoteAndLocalSenders) {
  const auto local_client = open_socket(*server_namespace, GetParam().server_ip + ":0");
  for (int round = 0; round < 3; ++round) {
    expect_xdp_exchanges();
    EXPECT_TRUE(exchange_text(*local_client, "local"));
  }
}

TEST_P(RealProcessXdpPathTest, PollsItsQueueAlthoughTheFirstDatagramCameThroughLoopback) {
  const auto local_client = open_socket(*server_namespace, GetParam().server_ip + ":0");
  ASSERT_TRUE(exchange_text(*local_client, "local"));
  expect_xdp_exchanges();
  // Only a busy poll then finds a datagram before this timeout.
  run_script(*server_namespace, R"(
    echo 100 >/sys/class/net/media/napi_defer_hard_irqs
    echo 60000000000 >/sys/class/net/media/gro_flush_timeout)");
  expect_xdp_exchanges();
}

TEST_P(RealProcessXdpPathTest, ReportsAQueueThatIsServedOnAnotherCoreAndMovesItsNapiThread) {
  const std::vector<int> cores = platform::get_allowed_cores();
  if (cores.size() < 2) GTEST_SKIP() << "needs two cores";
  const auto exchange_from_other_core = [&] {
    call_in(*client_namespace, [&] {
      platform::pin_thread(std::span(cores).last(1));
      expect_xdp_exchanges();
    });
  };
  // Without a NAPI thread, a veth pair runs its receiver on the sender's core.
  server.reset();
  start_server({cores.front()});
  exchange_from_other_core();
  EXPECT_TRUE(server->thread.check_receive_core());
  exchange_from_other_core();
  EXPECT_THAT(server->thread.check_receive_core().error().message,
              testing::HasSubstr("pin the queue's interrupt"));

  server.reset();
  run_script(*server_namespace, "ethtool -K media gro on && echo 1 >/sys/class/net/media/threaded");
  start_server({cores.front()});
  exchange_from_other_core();
  EXPECT_TRUE(server->thread.check_receive_core());
  exchange_from_other_core();
  EXPECT_TRUE(server->thread.check_receive_core());
}

TEST_P(RealProcessXdpPathTest, ReportsRemoteDatagramsThatBypassItsQueue) {
  const auto exchange_many = [&](MediaSocket& socket) {
    for (int index = 0; index < 200; ++index) ASSERT_TRUE(exchange_text(socket, "text"));
  };
  expect_xdp_exchanges();
  exchange_many(*open_socket(*server_namespace, GetParam().server_ip + ":0"));
  EXPECT_TRUE(server->thread.check_receive_queue());

  run_script(*server_namespace, R"(
    ip address add 192.0.2.3 dev lo
    ip address add 2001:db8::3 dev lo nodad)");
  exchange_many(*open_socket(*server_namespace,
                             server_address.is_ipv4() ? "192.0.2.3:0" : "[2001:db8::3]:0"));
  EXPECT_THAT(server->thread.check_receive_queue().error().message,
              testing::HasSubstr("steer their port to queue 0 of media"));
}

TEST_P(RealProcessXdpPathTest, ReportsAQueueThatItCannotPoll) {
  // Like a firewall, this rule drops the datagrams that identify the queue.
  run_script(*server_namespace, R"(
    for family in -4 -6; do
      ip $family rule add priority 1 iif media ipproto udp blackhole
      ip $family rule add priority 2 table local
      ip $family rule delete priority 0
    done)");
  for (int attempt = 0; !exchange_text(*client, "text", 20ms); ++attempt) ASSERT_LT(attempt, 500);
  expect_xdp_exchanges();
  EXPECT_THAT(server->thread.check_receive_queue().error().message,
              testing::HasSubstr("is not busy-polled"));
}

TEST_P(RealProcessXdpPathTest, FollowsAChangeOfTheGatewayBeforeEntriesExpire) {
  expect_xdp_exchanges();
  run_script(*client_namespace, "ip link set gateway address 02:00:00:00:00:99");
  run_script(*server_namespace, "ip neighbour replace " + GetParam().gateway_ip +
                                    " dev media lladdr 02:00:00:00:00:99");
  const Time deadline = platform::read_monotonic_clock() + platform::NextHopCache::kLifetime / 2;
  while (!exchange_text(*client, "changed", 10ms)) {
    ASSERT_LT(platform::read_monotonic_clock(), deadline);
  }
  expect_xdp_exchanges();
}

TEST_P(RealProcessXdpPathTest, AFrozenThreadDropsOnlyItsOwnDatagramsAndDatesThemByArrival) {
  expect_xdp_exchanges();
  server->set_frozen(true);
  for (int batch = 0; server->get_metric("cuckoo_udp_receive_drops_total") == 0; ++batch) {
    ASSERT_LT(batch, 1000);
    for (int index = 0; index < 100; ++index) send_text(*client, server_address, "overflow");
  }
  expect_other_traffic();
  const Time thaw_time = platform::read_monotonic_clock();
  std::this_thread::sleep_for(10ms);
  server->set_frozen(false);
  while (receive_text(*client, 200ms)) {
  }
  EXPECT_LT(server->loop.last_arrival_time.load(), thaw_time);
  expect_xdp_exchanges();
}

TEST_P(RealProcessXdpPathTest, AFrozenThreadKeepsTheDatagramsThatExceedItsBuffers) {
  // More than the 6 MiB of receive buffers hold, even if some are read before the freeze.
  constexpr size_t kOverflowCount = 4500;
  expect_xdp_exchanges();
  server->set_frozen(true);
  const size_t expected_count = server->loop.received_count + kOverflowCount;
  for (size_t index = 0; index < kOverflowCount; ++index) {
    send_text(*client, server_address, "overflow");
  }
  server->set_frozen(false);
  while (receive_text(*client, 200ms)) {
  }
  EXPECT_EQ(server->loop.received_count, expected_count);
}

TEST_P(RealProcessXdpPathTest, AStoppedServerLeavesNoProgramAndRestartsAtOnce) {
  expect_xdp_exchanges();
  EXPECT_THAT(call_in(*server_namespace,
                      [] { return platform::XdpProgram::attach("media", 1).error().message; }),
              testing::HasSubstr("no other XDP program"));
  server.reset();
  start_server();
  expect_xdp_exchanges();
  server.reset();
  run_script(*server_namespace, "! ip link show media | grep xdp");
  expect_other_traffic();
}

TEST_P(RealProcessXdpPathTest, ResumesAfterTheLinkWasDown) {
  expect_xdp_exchanges();
  run_script(*client_namespace, R"(
    echo 1 >/proc/sys/net/ipv6/conf/gateway/keep_addr_on_down
    ip link set gateway down
    ip link set gateway up)");
  for (int attempt = 0; !exchange_text(*client, "up", 100ms); ++attempt) ASSERT_LT(attempt, 100);
  expect_xdp_exchanges();
}

TEST_P(RealProcessXdpPathTest, OnlyTheLinksOtherEndCanBeTapped) {
  const auto open_tap = [&](const NetworkNamespace& network_namespace, const std::string& name) {
    return call_in(network_namespace,
                   [&] { return tap::PacketTap::open_tap({name, {7500, 7500}}); });
  };
  EXPECT_THAT(open_tap(*server_namespace, "media").error().message, testing::HasSubstr("XDP"));
  expect_xdp_exchanges();
  Result<tap::PacketTap> tap = open_tap(*client_namespace, "gateway");
  ASSERT_TRUE(tap) << tap.error().message;
  ASSERT_TRUE(
      exchange_text(*client, std::string(200, static_cast<char>(protocol::PacketType::kUplink))));
  std::this_thread::sleep_for(5 * tap::kReadInterval);
  const platform::TemporaryDirectory directory = *platform::create_temporary_directory();
  ASSERT_TRUE(tap->read_packets() && tap->write_files(*directory));
  EXPECT_EQ(tap::read_tap_file(*std::filesystem::directory_iterator(*directory))->packets.size(),
            2);
}

INSTANTIATE_TEST_SUITE_P(Families, RealProcessXdpPathTest,
                         testing::Values(XdpTestFamily{"192.0.2.1", "198.51.100.1", "192.0.2.2"},
                                         XdpTestFamily{"[2001:db8::1]", "[2001:db8:1::1]",
                                                       "2001:db8::2"}),
                         [](const auto& info) { return info.index == 0 ? "Ipv4" : "Ipv6"; });

}  // namespace
}  // namespace cuckoo::process
