#include <gtest/gtest.h>

#include "cluster/keys.h"
#include "cluster/node_directory.h"
#include "harness/simulator/simulation.h"

namespace cuckoo::cluster {
namespace {

struct RegisteredNode {
  RegisteredNode(simulator::Simulation& simulation, const std::string& id, const std::string& host)
      : node(simulation, host) {
    pb::NodeRecord record;
    record.set_id(id);
    record.set_rpc_address(host);
    directory.emplace(node.get_environment(), record);
  }
  ~RegisteredNode() { node.process.kill(); }

  simulator::Node node;
  std::optional<NodeDirectory> directory;
};

TEST(MemberSelector, BoundsRetriesDuringAnOutageAndRecoversQuickly) {
  simulator::Simulation simulation;
  simulator::Node node(simulation, "host-0");
  Scheduler& scheduler = node.get_environment().scheduler;
  Status outcome = Error{ErrorCode::kUnavailable, "no leader"};
  size_t attempt_count = 0;
  const MemberSelector::Sender<Unit> send_request = [&](size_t, Duration) {
    ++attempt_count;
    const Promise<Status> reply;
    scheduler.schedule_after(5ms, [&outcome, reply] { reply.resolve(outcome); });
    return reply.get_future();
  };
  MemberSelector selector(scheduler, 1, 0, send_request);
  size_t success_count = 0;
  std::function<void()> retry_call = [&] {
    selector.call(send_request, MemberSelector::Idempotency::kAtMostOnce)
        .then([&](const Status& status) {
          EXPECT_FALSE(status.has_error(ErrorCode::kUnknownOutcome));
          if (!status) return retry_call();
          ++success_count;
        });
  };
  for (int index = 0; index < 200; ++index) retry_call();
  simulation.world.run_for(3s);
  attempt_count = 0;
  simulation.world.run_for(5s);
  // Without the window, the 200 callers make 18,000 attempts.
  EXPECT_LT(attempt_count, 500);
  outcome = {};
  simulation.world.run_for(150ms);
  EXPECT_EQ(success_count, 200);
  node.process.kill();
}

class NodeDirectoryTest : public testing::Test {
 public:
  void SetUp() override { simulation.world.run_for(5s); }
  const pb::NodeRecord* find_subject() { return observer.directory->find_node("subject"); }

  simulator::Simulation simulation;
  RegisteredNode observer{simulation, "observer", "host-0"};
  RegisteredNode subject{simulation, "subject", "host-1"};
};

TEST_F(NodeDirectoryTest, PublishesDraining) {
  EXPECT_FALSE(find_subject()->is_draining());
  subject.directory->mark_draining();
  simulation.world.run_for(200ms);
  EXPECT_TRUE(find_subject()->is_draining());
}

TEST_F(NodeDirectoryTest, RegistersAgainAfterItsLeaseExpired) {
  subject.node.process.pause();
  simulation.world.run_for(7s);
  EXPECT_EQ(find_subject(), nullptr);
  subject.node.process.resume();
  simulation.world.run_for(2s);
  EXPECT_NE(find_subject(), nullptr);
}

TEST_F(NodeDirectoryTest, KeepsARunningNodeWhoseRecordIsDeleted) {
  ASSERT_TRUE(simulation.etcd.get_key_space().commit({.deletes = {kNodePrefix + "subject"}}));
  for (int step = 0; step < 300; ++step) {
    simulation.world.run_for(10ms);
    ASSERT_NE(find_subject(), nullptr) << step;
  }
}

TEST_F(NodeDirectoryTest, ResumedProcessDoesNotDisplaceItsReplacement) {
  subject.node.process.pause();
  const RegisteredNode replacement(simulation, "subject", "host-2");
  simulation.world.run_for(7s);
  subject.node.process.resume();
  simulation.world.run_for(7s);
  EXPECT_EQ(find_subject()->rpc_address(), "host-2");
}

TEST_F(NodeDirectoryTest, KeepsNodesListedWhileEtcdIsDown) {
  simulation.etcd.kill_all_members();
  simulation.world.run_for(20s);
  EXPECT_FALSE(observer.directory->is_connected());
  EXPECT_NE(find_subject(), nullptr);
  simulation.etcd.restart_all_members();
  simulation.world.run_for(10s);
  EXPECT_TRUE(observer.directory->is_connected());
}

TEST_F(NodeDirectoryTest, FollowsAnEtcdThatRestartedEmpty) {
  for (int index = 0; index < 100; ++index) {
    ASSERT_TRUE(simulation.etcd.get_key_space().commit({.puts = {{"other"}}}));
  }
  subject.directory->mark_draining();
  simulation.world.run_for(1s);
  simulation.etcd.lose_all_data();
  simulation.start_new_incarnation();
  const RegisteredNode new_node(simulation, "newcomer", "host-2");
  simulation.world.run_for(15s);
  EXPECT_EQ(observer.directory->get_nodes().size(), 3);
  EXPECT_EQ(new_node.directory->get_nodes().size(), 3);
}

TEST(PrefixMirrorTest, ListsInPagesAndCatchesUpAfterCompaction) {
  simulator::Simulation simulation;
  simulator::KeySpace& key_space = simulation.etcd.get_key_space();
  for (int index = 0; index < 2500; ++index) {
    ASSERT_TRUE(key_space.commit({.puts = {{"a/" + std::to_string(index), "old"}, {"b", ""}}}));
  }
  simulator::Node node(simulation, "host-0");
  std::vector<std::vector<WatchEvent>> batches;
  const PrefixMirror mirror(node.get_environment(), "a/",
                            [&](const auto& events) { batches.push_back(events); });
  simulation.world.run_for(5s);
  ASSERT_EQ(batches.size(), 1);
  EXPECT_EQ(batches[0].size(), 2500);

  simulation.etcd.kill_all_members();
  ASSERT_TRUE(key_space.commit({.puts = {{"a/1", "new"}}}));
  key_space.compact_history(*key_space.commit({.deletes = {"a/2"}}));
  simulation.world.run_for(5s);
  simulation.etcd.restart_all_members();
  simulation.world.run_for(15s);
  node.process.kill();
  ASSERT_EQ(batches.size(), 2);
  ASSERT_EQ(batches[1].size(), 2);
  EXPECT_EQ(batches[1][0].entry.value, "new");
  EXPECT_EQ(batches[1][1].entry.key, "a/2");
  EXPECT_TRUE(batches[1][1].is_deleted);
}

TEST(PrefixMirrorTest, ReportsEachChangeDuringTheListingOnce) {
  simulator::Simulation simulation;
  simulator::Node writer(simulation, "host-0");
  simulator::Node reader(simulation, "host-1");
  for (int index = 0; index < 5000; ++index) {
    ASSERT_TRUE(simulation.etcd.get_key_space().commit({.puts = {{"a/" + std::to_string(index)}}}));
  }
  for (int index = 0; index < 1000; ++index) {
    writer.process.schedule_after(index * 100us, [&writer, index] {
      writer.key_value_store.commit({.puts = {{"a/new-" + std::to_string(index)}}});
    });
  }
  simulation.world.run_for(20ms);
  std::multiset<std::string> keys;
  const PrefixMirror mirror(reader.get_environment(), "a/", [&](const auto& events) {
    for (const WatchEvent& event : events) keys.insert(event.entry.key);
  });
  simulation.world.run_for(1s);
  simulation.world.kill_all();
  EXPECT_GT(mirror.get_listed_revision(), 5002);
  EXPECT_LT(mirror.get_listed_revision(), mirror.get_revision());
  EXPECT_EQ(keys.size(), 6000);
  EXPECT_EQ(std::ranges::adjacent_find(keys), keys.end());
}

TEST(PrefixMirrorTest, ListsAgainInsteadOfReplayingALongHistory) {
  simulator::Simulation simulation;
  simulation.etcd.disable_auto_compaction();
  simulator::Node reader(simulation, "host-0");
  size_t event_count = 0;
  const PrefixMirror mirror(
      reader.get_environment(), "a/", [&](const auto& events) { event_count += events.size(); },
      PrefixMirror::Resumption::kReplay);
  for (const auto& [write_count, expected_count] : {std::pair(1000, 1000), {3000, 1}}) {
    simulation.world.run_for(1s);
    const auto partition =
        simulation.network.add_partition({"host-0"}, {"etcd-0", "etcd-1", "etcd-2"});
    simulation.world.run_for(10s);
    for (int index = 0; index < write_count; ++index)
      ASSERT_TRUE(simulation.etcd.get_key_space().commit({.puts = {{"a/key"}}}));
    simulation.network.heal_partition(partition);
    simulation.world.run_for(10s);
    EXPECT_EQ(std::exchange(event_count, 0), expected_count);
  }
  simulation.world.kill_all();
}

}  // namespace
}  // namespace cuckoo::cluster
