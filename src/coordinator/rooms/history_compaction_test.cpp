#include <gtest/gtest-spi.h>

#include "coordinator/test_cluster.h"
#include "coordinator/test_store.h"

namespace cuckoo::coordinator {
namespace {

class HistoryCompactionTest : public ClusterTest {
 protected:
  /// The only indexer's watch has a backlog of 500 responses, and gets a heartbeat a second.
  /// Returns true if etcd still has the last 100 of them after 150 s.
  bool is_backlog_retained(int responses_per_second) {
    simulation.etcd.disable_auto_compaction();
    coordinators.clear();
    TestNode host(simulation, origins[0], pb::NODE_ROLE_COORDINATOR);
    FaultInjectingStore store(host.node.key_value_store);
    const auto coordinator = create_coordinator(
        {host.node.process, host.node.random, host.node.transport, store}, host.directory, {});
    world.run_for(20s);
    store.stalls_room_watch = true;
    cluster::Revision revision = 0;
    for (int count = 0; count < 500; ++count)
      revision = *world.wait_for(store.commit({.puts = {{cluster::kErasureKey}}}));
    for (int second = 0; second < 150; ++second, world.run_for(1s))
      store.deliver_responses(responses_per_second);
    host.node.process.kill();
    return static_cast<bool>(simulation.etcd.get_key_space().get_changes("", revision - 100));
  }
};

TEST_F(HistoryCompactionTest, KeepsTheBacklogOfAWatchThatCatchesUp) {
  EXPECT_TRUE(is_backlog_retained(2));
}

// Expected failure (LOSS-35): the events are given up, because etcd would otherwise fill.
TEST_F(HistoryCompactionTest, KnownIssueBacklogThatDoesNotShrinkIsCompacted) {
  const bool is_retained = is_backlog_retained(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_retained) << "LOSS-35", "LOSS-35");
}

}  // namespace
}  // namespace cuckoo::coordinator
