#include "harness/process/xdp_network.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <poll.h>

#include <future>
#include <latch>
#include <thread>

#include "platform/server/media_socket.h"
#include "platform/server/scheduling.h"

namespace cuckoo::process {
namespace {

using platform::MediaSocket;

/// Returns whether a datagram from `sender` reaches `receiver`, and discards it.
bool deliver_datagram(MediaSocket& sender, const MediaSocket& receiver) {
  sender.queue_datagram(receiver.get_address(), as_byte_span("frame"));
  sender.flush();
  pollfd request{receiver.get_descriptor(), POLLIN};
  return poll(&request, 1, /*timeout=*/5000) == 1 && recv(request.fd, nullptr, 0, 0) == 0;
}

TEST(RealProcessXdpNetworkTest, AStalledCoreDoesNotHoldBackAnotherQueue) {
  const std::vector<int> cores = platform::get_allowed_cores();
  if (cores.size() < 2) GTEST_SKIP() << "needs 2 cores";
  const Result<std::unique_ptr<XdpNetwork>> network = XdpNetwork::create();
  if (!network) GTEST_SKIP() << network.error().message;
  local_cluster::LocalCluster::Node mixer{.config = config::NodeConfig(config::Role::kMixer)};
  mixer.config.threads = 2;
  mixer.config.listen = mixer.config.metrics_listen = "127.0.0.1:7000";
  mixer.config.media_listen = {"127.0.0.1:7100"};
  mixer.process.cores = {cores[0], cores[1]};
  const Status status = (*network)->add_mixer(mixer, {cores[1]});
  ASSERT_TRUE(status) << status.error().message;

  const SocketAddress stalled_address = *parse_socket_address(mixer.config.media_listen.front());
  const auto open_second_queue = [&] {
    const std::string& option = mixer.process.command_prefix.back();
    const platform::FileDescriptor network_namespace(
        open(option.substr(option.find('/')).c_str(), O_RDONLY | O_CLOEXEC));
    EXPECT_EQ(setns(network_namespace.get(), CLONE_NEWNET), 0);
    SocketAddress address = stalled_address;
    ++address.port;
    return std::move(*MediaSocket::open(address));
  };
  const auto receiver = std::async(std::launch::async, open_second_queue).get();
  const auto sender = std::move(*MediaSocket::open(*parse_socket_address("198.19.0.1:0")));
  ASSERT_TRUE(deliver_datagram(*sender, *receiver));

  std::jthread([&] {
    platform::pin_thread(std::vector{cores[1]});
    std::latch stall_start(1);
    const std::jthread staller([&](const std::stop_token& stop) {
      platform::pin_thread(std::vector{cores[0]});
      const sched_param parameters{.sched_priority = 3};
      EXPECT_EQ(sched_setscheduler(0, SCHED_FIFO, &parameters), 0);
      stall_start.count_down();
      while (!stop.stop_requested()) continue;
    });
    stall_start.wait();
    // Twice the capacity of the queue's ring.
    for (int index = 0; index < 512; ++index)
      sender->queue_datagram(stalled_address, as_byte_span("frame"));
    EXPECT_TRUE(deliver_datagram(*sender, *receiver));
  }).join();
}

}  // namespace
}  // namespace cuckoo::process
