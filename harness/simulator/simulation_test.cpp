#include "harness/simulator/simulation.h"

#include <gmock/gmock.h>

namespace cuckoo::simulator {
namespace {

using testing::ElementsAre;

class SimulationTest : public testing::Test {
 protected:
  SimulationTest() {
    server.transport.set_method_handler("echo", [this](const std::string& request) {
      requests.push_back(request);
      return make_ready_future<Result<std::string>>(request);
    });
  }
  Transport::Reply call_echo(const std::string& text) {
    return client.transport.call_method("server", "echo", text, 1s);
  }
  Result<cluster::Revision> put_value(const std::string& key, cluster::LeaseId lease_id = 0) {
    return world.wait_for(store.commit({.puts = {{key, "value", lease_id}}}));
  }
  bool has_key(const std::string& key) { return etcd.get_key_space().get_entry(key).revision != 0; }

  Simulation simulation;
  World& world = simulation.world;
  Etcd& etcd = simulation.etcd;
  Node client{simulation, "client"};
  Node server{simulation, "server"};
  cluster::KeyValueStore& store = client.key_value_store;
  std::vector<std::string> requests;
};

TEST_F(SimulationTest, TimersFollowTheSkewedClock) {
  Process& process = world.create_process("fast", {5s, 100});
  world.wait_for(process.sleep_for(10s));
  EXPECT_GE(process.now(), Time(15s));
  EXPECT_NEAR(to_seconds(world.get_true_time().time_since_epoch()), 9.999, 1e-6);
}

TEST_F(SimulationTest, PausedServerHandlesCallsInOrderAfterTheirTimeout) {
  server.process.pause();
  std::ignore = call_echo("1");
  EXPECT_TRUE(world.wait_for(call_echo("2")).has_error(ErrorCode::kUnknownOutcome));
  server.process.resume();
  EXPECT_EQ(*world.wait_for(call_echo("3")), "3");
  EXPECT_THAT(requests, ElementsAre("1", "2", "3"));
}

TEST_F(SimulationTest, KillIsSilentAndExitIsNot) {
  server.process.kill();
  EXPECT_TRUE(world.wait_for(call_echo("")).has_error(ErrorCode::kUnknownOutcome));
  server.process.exit();
  EXPECT_TRUE(world.wait_for(call_echo("")).has_error(ErrorCode::kUnavailable));
}

TEST_F(SimulationTest, OneWayPartitionBlocksOneDirection) {
  Socket client_socket(simulation.network, client.process,
                       [&](auto&&...) { requests.emplace_back("to client"); });
  Socket server_socket(simulation.network, server.process,
                       [&](auto&&...) { requests.emplace_back("to server"); });
  simulation.network.add_partition({"server"}, {"client"}, true);
  EXPECT_FALSE(world.wait_for(call_echo("call")));
  client_socket.send_datagram(server_socket.get_address(), {});
  server_socket.send_datagram(client_socket.get_address(), {});
  world.run_for(1s);
  EXPECT_THAT(requests, ElementsAre("call", "to server"));
}

TEST_F(SimulationTest, SlowWriteTimesOutAndCommitsLater) {
  etcd.set_commit_delay(3s);
  EXPECT_TRUE(put_value("key").has_error(ErrorCode::kUnknownOutcome));
  EXPECT_FALSE(has_key("key"));
  EXPECT_TRUE(world.run_until([&] { return has_key("key"); }));
  EXPECT_NEAR(to_seconds(world.get_true_time().time_since_epoch()), 3, 0.01);
}

TEST_F(SimulationTest, LeaseSurvivesAnOutageAndThenExpires) {
  ASSERT_TRUE(put_value("key", *world.wait_for(store.grant_lease(1s))));
  etcd.kill_all_members();
  world.run_for(20s);
  etcd.restart_all_members();
  EXPECT_FALSE(world.run_until([&] { return etcd.get_leader_index().has_value(); }, 1s));
  world.run_for(2s);
  EXPECT_TRUE(etcd.get_leader_index());
  EXPECT_TRUE(has_key("key"));
  world.run_for(4s);
  EXPECT_FALSE(has_key("key"));
}

TEST_F(SimulationTest, RangeReadsAnOldRevisionUntilItIsCompacted) {
  const cluster::RangeRequest request{.prefix = "a/", .revision = *put_value("a/1")};
  ASSERT_TRUE(put_value("a/2"));
  EXPECT_EQ(world.wait_for(store.get_range(request))->entries.size(), 1);
  EXPECT_TRUE(world.wait_for(store.get_range({.prefix = "a/", .limit = 1}))->has_more);
  world.run_for(61s);
  EXPECT_FALSE(world.wait_for(store.get_range(request)));
  EXPECT_EQ(world.wait_for(store.watch("a/", request.revision, nullptr)).code,
            ErrorCode::kNotFound);
}

TEST_F(SimulationTest, WatchReplaysHistoryAndBreaksInAnOutage) {
  ASSERT_TRUE(put_value("a/1"));
  std::vector<std::string> keys;
  const auto end = store.watch("a/", 1, [&](const auto& events) {
    for (const auto& event : events) keys.push_back(event.entry.key);
  });
  ASSERT_TRUE(put_value("a/2") && put_value("b/1"));
  etcd.kill_all_members();
  EXPECT_EQ(world.wait_for(end).code, ErrorCode::kUnavailable);
  EXPECT_THAT(keys, ElementsAre("a/1", "a/2"));
}

TEST_F(SimulationTest, ConditionOnAStaleRevisionFails) {
  ASSERT_TRUE(put_value("key"));
  EXPECT_TRUE(
      world.wait_for(store.commit({.conditions = {{"key", 0}}})).has_error(ErrorCode::kConflict));
}

}  // namespace
}  // namespace cuckoo::simulator
