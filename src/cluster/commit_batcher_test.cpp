#include "cluster/commit_batcher.h"

#include <gtest/gtest.h>

#include "harness/simulator/simulation.h"

namespace cuckoo::cluster {
namespace {

/// A node whose window of writes has shrunk in an outage of etcd that has just ended.
class CommitBatcherTest : public testing::Test {
 protected:
  CommitBatcherTest() {
    client.enable_batching(CommitBatcher::kCoordinatorLinger, [] { return 1; });
    simulation.etcd.set_commit_delay(10s);
    start_commits(1s);
    world.run_for(12s);
    failure_latencies.clear();
  }
  ~CommitBatcherTest() override { world.kill_all(); }

  void start_commits(Duration duration, Duration interval = 5ms) {
    for (int64_t count = duration / interval; count > 0; --count) {
      client.commit({.puts = {{std::to_string(++key_count)}}})
          .then([this, start_time = process.now()](const Result<Revision>& revision) {
            if (!revision) failure_latencies.push_back(process.now() - start_time);
          });
      world.run_for(interval);
    }
  }

  simulator::Simulation simulation;
  simulator::World& world = simulation.world;
  simulator::Process& process = world.create_process("node");
  simulator::EtcdClient client{simulation.etcd, process};
  int key_count = 0;
  std::vector<Duration> failure_latencies;
};

TEST_F(CommitBatcherTest, SmallWindowLimitsRequestsAndNotTransactions) {
  simulation.etcd.set_commit_delay(800ms);
  start_commits(5s);
  world.run_for(3s);
  EXPECT_EQ(failure_latencies.size(), 0);
}

TEST_F(CommitBatcherTest, EachTransactionWaitsForTheWindowAndFailsWithinItsTimeout) {
  // At this rate no batch fills up, which would send it to the window as a whole.
  start_commits(6s, 20ms);
  world.run_for(3s);
  ASSERT_EQ(failure_latencies.size(), 300);
  EXPECT_GE(std::ranges::min(failure_latencies), 990ms);
  EXPECT_LE(std::ranges::max(failure_latencies), KeyValueStore::kTimeout + 1ms);
}

}  // namespace
}  // namespace cuckoo::cluster
