#include "cluster/upgrading_store.h"

#include <gmock/gmock.h>

#include "cluster/keys.h"
#include "harness/simulator/simulation.h"

namespace cuckoo::cluster {
namespace {

struct UpgradedNode {
  UpgradedNode(simulator::Simulation& simulation, const std::string& host)
      : process(simulation.world.create_process(host)), etcd_client(simulation.etcd, process) {}
  ~UpgradedNode() { process.kill(); }

  simulator::Process& process;
  simulator::EtcdClient etcd_client;
  UpgradingStore store{process, etcd_client};
};

class UpgradingStoreTest : public testing::Test {
 protected:
  static constexpr size_t kRoomCount = 700;

  UpgradingStoreTest() {
    world.run_for(5s);
    key_space.erase_all();
    for (size_t index = 0; index < kRoomCount; ++index) {
      const std::string name = "rooms/" + std::to_string(index);
      values[name] = name + std::string(index < 40 ? 100'000 : 0, 'x');
      EXPECT_TRUE(key_space.commit({.puts = {{kFormerKeyPrefix + name, values[name]}}}));
    }
  }
  ~UpgradingStoreTest() override { world.kill_all(); }

  std::map<std::string, std::string> read_values(const std::string& prefix) {
    std::map<std::string, std::string> stored_values;
    const Result<RangePage> page = key_space.get_range({.prefix = prefix});
    for (const KeyValue& entry : page->entries)
      stored_values[entry.key.substr(prefix.size())] = entry.value;
    return stored_values;
  }
  Result<KeyValue> read_first_room(UpgradedNode& reader) {
    return world.wait_for(reader.store.get(kRoomPrefix + "0"));
  }

  simulator::Simulation simulation;
  simulator::World& world = simulation.world;
  simulator::KeySpace& key_space = simulation.etcd.get_key_space();
  std::map<std::string, std::string> values;
};

TEST_F(UpgradingStoreTest, WaitsForTheLastNodeOfTheFormerVersion) {
  ASSERT_TRUE(key_space.commit({.puts = {{kFormerKeyPrefix + "nodes/mixer-7", "record"}}}));
  UpgradedNode node(simulation, "host-0");
  world.run_for(60s);
  EXPECT_THAT(read_first_room(node).error().message,
              testing::HasSubstr("mixer-7\" has cluster protocol version 1"));
  EXPECT_FALSE(world.wait_for(node.store.commit({.puts = {{kNodePrefix + "mixer-0", "record"}}})));
  EXPECT_THAT(read_values(kKeyPrefix), testing::IsEmpty());

  ASSERT_TRUE(key_space.commit({.deletes = {kFormerKeyPrefix + "nodes/mixer-7"}}));
  world.run_for(10s);
  EXPECT_TRUE(read_first_room(node));
  EXPECT_TRUE(read_values(kKeyPrefix) == values);
  EXPECT_THAT(read_values(kFormerKeyPrefix), testing::IsEmpty());
}

TEST_F(UpgradingStoreTest, ConcurrentNodesFinishAnInterruptedMoveBeforeTheirFirstCall) {
  {
    const UpgradedNode killed_node(simulation, "host-0");
    ASSERT_TRUE(world.run_until([&] { return read_values(kKeyPrefix).size() > 100; }, 10s));
  }
  ASSERT_THAT(read_values(kFormerKeyPrefix), testing::Not(testing::IsEmpty()));
  UpgradedNode first(simulation, "host-1");
  UpgradedNode second(simulation, "host-2");
  for (int attempt = 0; !read_first_room(attempt % 2 == 0 ? first : second); ++attempt)
    ASSERT_LT(attempt, 200);
  EXPECT_TRUE(read_values(kKeyPrefix) == values);
}

TEST_F(UpgradingStoreTest, AFormerNodeThatStartsDuringTheMoveOverwritesNoMovedKey) {
  {
    const UpgradedNode killed_node(simulation, "host-0");
    ASSERT_TRUE(world.run_until([&] { return read_values(kKeyPrefix).size() > 100; }, 10s));
  }
  values["new"] = "value";
  ASSERT_TRUE(key_space.commit({.puts = {{kFormerKeyPrefix + "new", "value"},
                                         {kFormerKeyPrefix + "rooms/0", "recreated"},
                                         {kFormerKeyPrefix + "rooms/10", "recreated"}}}));
  UpgradedNode node(simulation, "host-1");
  world.run_for(20s);
  EXPECT_TRUE(read_first_room(node));
  EXPECT_TRUE(read_values(kKeyPrefix) == values);
  EXPECT_THAT(read_values(kFormerKeyPrefix), testing::IsEmpty());
}

TEST_F(UpgradingStoreTest, IgnoresWhatAFormerNodeWritesAfterTheUpgrade) {
  const UpgradedNode first(simulation, "host-0");
  world.run_for(10s);
  ASSERT_TRUE(key_space.commit({.puts = {{kFormerKeyPrefix + "rooms/0", "stale"},
                                         {kFormerKeyPrefix + "nodes/mixer-7", "record"}}}));
  UpgradedNode second(simulation, "host-1");
  world.run_for(60s);
  EXPECT_TRUE(read_first_room(second));
  EXPECT_TRUE(read_values(kKeyPrefix) == values);
}

TEST_F(UpgradingStoreTest, AMovedKeyKeepsItsLease) {
  simulator::Node former_node(simulation, "host-1");
  const LeaseId lease_id = *world.wait_for(former_node.etcd_client.grant_lease(30s));
  ASSERT_TRUE(key_space.commit({.puts = {{kFormerKeyPrefix + "leased", "value", lease_id}}}));
  const UpgradedNode node(simulation, "host-0");
  world.run_for(10s);
  EXPECT_EQ(key_space.get_entry(kKeyPrefix + "leased").value, "value");
  world.run_for(30s);
  EXPECT_EQ(key_space.get_entry(kKeyPrefix + "leased").revision, 0);
  former_node.process.kill();
}

}  // namespace
}  // namespace cuckoo::cluster
