#include <gmock/gmock.h>

#include "cluster/keys.h"
#include "harness/simulator/simulation.h"

namespace cuckoo::cluster {
namespace {

class EtcdGuardTest : public testing::Test {
 protected:
  EtcdGuardTest() {
    for (int count = 0; count < 5; ++count) EXPECT_TRUE(write_key(node));
  }

  Result<Revision> write_key(simulator::Node& writer) {
    return world.wait_for(writer.key_value_store.commit({.puts = {{key, "value"}}}));
  }
  Result<KeyValue> read_key(simulator::Node& reader) {
    return world.wait_for(reader.key_value_store.get(key));
  }

  simulator::Simulation simulation;
  simulator::World& world = simulation.world;
  simulator::KeySpace& key_space = simulation.etcd.get_key_space();
  const simulator::KeySpace backup = key_space;
  const std::string key = kKeyPrefix + "key";
  simulator::Node node{simulation, "host-0"};
};

// The key space changes under open connections, so no broken watch tells the node.
TEST_F(EtcdGuardTest, FirstCallsToAnEmptyEtcdFail) {
  key_space.erase_all();
  Future<Result<Revision>> write = node.key_value_store.commit({.puts = {{key, "value"}}});
  EXPECT_TRUE(read_key(node).has_error(ErrorCode::kUnavailable));
  EXPECT_FALSE(world.wait_for(write));
  EXPECT_EQ(key_space.get_entry(key).revision, 0);
}

TEST_F(EtcdGuardTest, NodeThatNoticesABackupStopsTheOthersUntilTheRecovery) {
  key_space = backup;
  simulator::Node new_node(simulation, "host-1");
  EXPECT_TRUE(read_key(new_node));
  EXPECT_TRUE(write_key(node).has_error(ErrorCode::kUnknownOutcome));
  world.run_for(1s);
  EXPECT_THAT(read_key(new_node).error().message, testing::HasSubstr("`cuckoo cluster recover`"));
  simulation.start_new_incarnation();
  world.run_for(1s);
  EXPECT_TRUE(write_key(node) && write_key(new_node));
}

TEST_F(EtcdGuardTest, WriteOfAnEarlierIncarnationDoesNotCommit) {
  simulation.etcd.set_commit_delay(500ms);
  Future<Result<Revision>> write = node.key_value_store.commit({.puts = {{key, "late"}}});
  world.run_for(100ms);
  simulation.start_new_incarnation();
  EXPECT_FALSE(world.wait_for(write));
  EXPECT_EQ(key_space.get_entry(key).revision, 0);
}

TEST_F(EtcdGuardTest, ResumesWithoutACommandIfEtcdReturnsWithItsData) {
  const simulator::KeySpace intact = key_space;
  simulation.etcd.lose_all_data();
  world.run_for(10s);
  EXPECT_FALSE(read_key(node));
  simulation.etcd.kill_all_members();
  world.run_for(10s);
  key_space = intact;
  simulation.etcd.restart_all_members();
  world.run_for(10s);
  EXPECT_TRUE(write_key(node));
}

TEST_F(EtcdGuardTest, MalformedRecordAsksForARecovery) {
  ASSERT_TRUE(key_space.commit({.puts = {{kClusterKey, "\xff"}}}));
  world.run_for(1s);
  EXPECT_THAT(read_key(node).error().message, testing::HasSubstr("malformed"));
}

}  // namespace
}  // namespace cuckoo::cluster
