#include "cluster/relay.h"

#include <gtest/gtest.h>

#include <list>

#include "cluster/test_node.h"

namespace cuckoo::cluster {
namespace {

constexpr Duration kCallTimeout = 60ms;

class RelayTest : public testing::Test {
 public:
  RelayTest() {
    serve_relay_requests(coordinator.node.get_environment(), coordinator.directory);
    callee.node.transport.set_method_handler("method",
                                             [this](const std::string&) { return serve_call(); });
    world.run_for(2s);
  }
  ~RelayTest() override { world.kill_all(); }

  Transport::Reply serve_call() {
    ++request_count;
    co_await callee.node.process.sleep_for(reply_delay);
    co_return std::string();
  }

  /// Resets `request_count`.
  Result<std::string> call_with_delay(Duration delay) {
    reply_delay = delay;
    request_count = 0;
    return world.wait_for(transport.call_method("callee", "method", "", kCallTimeout), 1s);
  }

  simulator::Simulation simulation;
  simulator::World& world = simulation.world;
  TestNode coordinator{simulation, "coordinator", pb::NODE_ROLE_COORDINATOR};
  TestNode caller{simulation, "caller", pb::NODE_ROLE_MIXER};
  TestNode callee{simulation, "callee", pb::NODE_ROLE_MIXER};
  RelayTransport transport{caller.node.get_environment(), caller.directory};
  Duration reply_delay{};
  int request_count = 0;
};

TEST_F(RelayTest, SlowNodeGetsNoCopiesAndALongerTimeout) {
  EXPECT_TRUE(call_with_delay(50ms));
  EXPECT_EQ(request_count, 2);
  EXPECT_TRUE(call_with_delay(90ms));
  EXPECT_EQ(request_count, 1);
  EXPECT_FALSE(call_with_delay(kCallTimeout + RelayTransport::kMaxExtension + 1ms));
}

TEST_F(RelayTest, TimeoutIsNormalSoonAfterTheLastSlowReply) {
  EXPECT_TRUE(call_with_delay(50ms));
  world.run_for(600ms);
  EXPECT_FALSE(call_with_delay(kCallTimeout + 1ms));
}

TEST_F(RelayTest, NodeUsesThreeOfManyCoordinators) {
  std::list<TestNode> coordinators;
  std::set<const TestNode*> used_coordinators;
  for (int index = 0; index < 30; ++index) {
    TestNode& node = coordinators.emplace_back(simulation, "coordinator-" + std::to_string(index),
                                               pb::NODE_ROLE_COORDINATOR);
    node.node.transport.set_handler<pb::RelayRequest>([&, used = &node](pb::RelayRequest request) {
      used_coordinators.insert(used);
      return make_ready_future(Result(std::move(request)));
    });
  }
  world.run_for(2s);
  simulation.network.add_partition({"caller"}, {"callee"});
  for (int index = 0; index < 50; ++index) EXPECT_TRUE(call_with_delay(1ms));
  EXPECT_GE(used_coordinators.size(), 2);
  EXPECT_LE(used_coordinators.size(), 3);
  world.kill_all();
}

TEST_F(RelayTest, SlowNodeIsStillReachedAcrossAPartition) {
  EXPECT_TRUE(call_with_delay(50ms));
  simulation.network.add_partition({"caller"}, {"callee"});
  EXPECT_TRUE(call_with_delay(1ms));
}

}  // namespace
}  // namespace cuckoo::cluster
