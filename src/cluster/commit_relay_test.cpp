#include "cluster/commit_relay.h"

#include <gtest/gtest.h>

#include <deque>

#include "cluster/feed_events.h"
#include "cluster/keys.h"
#include "cluster/test_node.h"

namespace cuckoo::cluster {
namespace {

/// A cluster of ten nodes, with one relay.
class CommitRelayTest : public testing::Test {
 public:
  CommitRelayTest() {
    serve_relayed_commits({relay.node.process, relay.node.random, relay.node.transport, relay_store,
                           relay.node.key_value_store},
                          relay.directory, [this] { return is_etcd_confirmed; });
    while (other_nodes.size() < 8)
      other_nodes.emplace_back(simulation, "mixer-" + std::to_string(other_nodes.size()),
                               pb::NODE_ROLE_MIXER);
    world.run_for(2s);
  }
  ~CommitRelayTest() override { world.kill_all(); }

  Result<Revision> swap_value(const std::string& value, Revision expected_revision,
                              Duration timeout = 3s) {
    return world.wait_for(
        store.commit({.conditions = {{"key", expected_revision}}, .puts = {{"key", value}}}),
        timeout);
  }

  void write_for_five_seconds(Duration interval) {
    for (int64_t count = 5s / interval; count > 0; --count) {
      revision = *swap_value("value", revision);
      world.run_for(interval);
    }
  }

  void partition_writer_from_etcd() {
    simulation.network.add_partition({"writer"}, {"etcd-0", "etcd-1", "etcd-2"});
  }

  void delay_link_to_etcd(const std::string& host, Duration delay) {
    for (const char* member : {"etcd-0", "etcd-1", "etcd-2"})
      simulation.network.set_link_delay(host, member, delay);
  }

  /// Returns whether a write succeeds without this node's own connections to etcd.
  bool is_write_relayed() {
    const auto partition =
        simulation.network.add_partition({"writer"}, {"etcd-0", "etcd-1", "etcd-2"});
    // These restore the write rate at which a relay is used.
    for (int index = 0; index < 20; ++index) store.commit({.puts = {{"other"}}});
    const Result<Revision> result = swap_value("value", revision);
    if (result) revision = *result;
    simulation.network.heal_partition(partition);
    return static_cast<bool>(result);
  }

  simulator::Simulation simulation;
  simulator::World& world = simulation.world;
  TestNode relay{simulation, "relay", pb::NODE_ROLE_COORDINATOR};
  TestNode writer{simulation, "writer", pb::NODE_ROLE_MIXER};
  std::deque<TestNode> other_nodes;
  RelayingStore store{writer.node.get_environment(), writer.directory};
  RelayingStore relay_store{relay.node.get_environment(), relay.directory};
  Revision revision = 0;
  bool is_etcd_confirmed = true;
};

TEST_F(CommitRelayTest, BusyClusterSwapsAndDeletesThroughTheRelay) {
  write_for_five_seconds(20ms);
  partition_writer_from_etcd();
  const Revision new_revision = *swap_value("new", revision);
  EXPECT_EQ(swap_value("stale", revision).error().code, ErrorCode::kConflict);
  const KeyValue entry = *world.wait_for(relay.node.key_value_store.get("key"));
  EXPECT_EQ(entry.value, "new");
  EXPECT_EQ(entry.revision, new_revision);
  EXPECT_TRUE(
      world.wait_for(store.commit({.conditions = {{"key", new_revision}}, .deletes = {"key"}})));
  EXPECT_EQ(world.wait_for(relay.node.key_value_store.get("key"))->revision, 0);
  EXPECT_FALSE(swap_value("a creation is not relayed", 0));
}

TEST_F(CommitRelayTest, RelaysACreationWithALeasedKeyIfThatIsSafeWhenLate) {
  write_for_five_seconds(20ms);
  const LeaseId lease_id = *world.wait_for(store.grant_lease(3s));
  partition_writer_from_etcd();
  EXPECT_TRUE(world.wait_for(store.commit({.conditions = {{"claim", 0}, {"room", 0}},
                                           .puts = {{"claim", "c", lease_id}, {"room", "r"}},
                                           .is_late_creation_safe = true})));
  EXPECT_EQ(world.wait_for(relay.node.key_value_store.get("claim"))->value, "c");
  world.run_for(5s);
  EXPECT_EQ(world.wait_for(relay.node.key_value_store.get("claim"))->revision, 0);
  EXPECT_EQ(world.wait_for(relay.node.key_value_store.get("room"))->value, "r");
}

TEST_F(CommitRelayTest, EventsShareAKeyOnlyIfEveryCoordinatorCanReadIt) {
  constexpr size_t kBatchCount = 10;
  RoomId room_id = 0;
  const auto count_event_keys_after_burst = [&] {
    write_for_five_seconds(20ms);
    for (size_t index = 0; index < kBatchCount; ++index) {
      const std::string key = get_room_key(++room_id);
      Transaction write{.conditions = {{key, 0}}, .puts = {{key}}, .is_late_creation_safe = true};
      add_revision_batch({room_id, 1}, 2, 1, {}, write);
      store.commit(write);
    }
    world.run_for(1s);
    return world.wait_for(store.get_range({.prefix = kEventSegmentPrefix}))->entries.size();
  };
  pb::NodeRecord earlier_node;
  earlier_node.set_id("earlier");
  earlier_node.set_role(pb::NODE_ROLE_COORDINATOR);
  earlier_node.set_is_draining(true);
  const std::string node_key = kNodePrefix + earlier_node.id();
  ASSERT_TRUE(
      world.wait_for(store.commit({.puts = {{node_key, earlier_node.SerializeAsString()}}})));
  EXPECT_EQ(count_event_keys_after_burst(), kBatchCount);

  ASSERT_TRUE(world.wait_for(store.commit({.deletes = {node_key}})));
  EXPECT_LE(count_event_keys_after_burst(), kBatchCount + 2);
}

TEST_F(CommitRelayTest, WriteWhoseReplyIsLostIsNotReportedAsAConflict) {
  write_for_five_seconds(20ms);
  simulation.etcd.set_commit_delay(20ms);
  auto outcome = store.commit({.conditions = {{"key", revision}}, .puts = {{"key", "new"}}});
  world.run_for(10ms);
  relay.node.process.pause();
  EXPECT_EQ(world.wait_for(outcome).error().code, ErrorCode::kUnknownOutcome);
  EXPECT_EQ(world.wait_for(store.get("key"))->value, "new");
}

TEST_F(CommitRelayTest, QuietClusterDoesNotDependOnTheRelay) {
  write_for_five_seconds(20ms);
  write_for_five_seconds(500ms);
  relay.node.process.pause();
  EXPECT_TRUE(swap_value("new", revision, 20ms));
}

TEST_F(CommitRelayTest, PausedRelayIsBypassedAndItsLateWriteHasNoEffect) {
  write_for_five_seconds(20ms);
  relay.node.process.pause();
  revision = *swap_value("late", revision, 320ms);
  EXPECT_TRUE(swap_value("new", revision, 20ms));
  relay.node.process.resume();
  world.run_for(3s);
  EXPECT_EQ(world.wait_for(store.get("key"))->value, "new");
}

TEST_F(CommitRelayTest, SlowCommitIsNoFailureOfTheRelay) {
  write_for_five_seconds(20ms);
  simulation.etcd.set_commit_delay(600ms);
  EXPECT_TRUE(swap_value("new", revision));
}

TEST_F(CommitRelayTest, TimeoutOfEtcdIsNoFailureOfTheRelay) {
  write_for_five_seconds(20ms);
  simulation.etcd.set_commit_delay(3s);
  EXPECT_TRUE(swap_value("new", revision).has_error(ErrorCode::kUnknownOutcome));
  simulation.etcd.set_commit_delay(0s);
  partition_writer_from_etcd();
  // These restore the write rate at which a relay is used.
  for (int index = 0; index < 20; ++index) store.commit({.puts = {{"other"}}});
  EXPECT_TRUE(swap_value("new", revision));
}

TEST_F(CommitRelayTest, WriteDoesNotWaitForTheRelaysConfirmationOfEtcd) {
  write_for_five_seconds(20ms);
  is_etcd_confirmed = false;
  revision = *swap_value("new", revision, 10ms);
  EXPECT_FALSE(is_write_relayed());
}

TEST_F(CommitRelayTest, StallOfEtcdIsNoFailureOfTheRelay) {
  write_for_five_seconds(20ms);
  for (size_t index = 0; index < 3; ++index) simulation.etcd.get_member(index).stall_for(900ms);
  revision = *swap_value("new", revision);
  EXPECT_TRUE(is_write_relayed());
}

TEST_F(CommitRelayTest, RelayWithASlowLinkIsAvoidedUntilItRecovers) {
  write_for_five_seconds(20ms);
  delay_link_to_etcd("relay", 400ms);
  revision = *swap_value("slow", revision);
  for (int index = 0; index < 1000; ++index) {
    revision = *swap_value("value", revision, 10ms);
    world.run_for(20ms);
  }
  delay_link_to_etcd("relay", 0ms);
  for (int count = 0; count < 2; ++count) write_for_five_seconds(20ms);
  EXPECT_TRUE(is_write_relayed());
}

TEST_F(CommitRelayTest, NodeLeavesASlowOrCutRelayForTheNextOne) {
  TestNode last_relay{simulation, "last-relay", pb::NODE_ROLE_COORDINATOR};
  serve_relayed_commits(last_relay.node.get_environment(), last_relay.directory);
  for (const Duration delay : {400ms, 900ms, 5000ms}) {
    for (int count = 0; count < 3; ++count) write_for_five_seconds(20ms);
    delay_link_to_etcd("last-relay", delay);
    revision = *swap_value("slow", revision, 650ms);
    revision = *swap_value("quick", revision, 30ms);
    EXPECT_TRUE(is_write_relayed());
    delay_link_to_etcd("last-relay", 0ms);
  }
  world.kill_all();
}

}  // namespace
}  // namespace cuckoo::cluster
