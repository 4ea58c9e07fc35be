#include "cluster/encrypting_store.h"

#include <gmock/gmock.h>

#include "harness/simulator/simulation.h"
#include "protocol/records.pb.h"

namespace cuckoo::cluster {
namespace {

using testing::HasSubstr;

class EncryptingStoreTest : public testing::Test {
 protected:
  EncryptingStoreTest() { world.run_for(5s); }
  ~EncryptingStoreTest() override { world.kill_all(); }

  EncryptingStore make_store(std::vector<protocol::Key> secrets) {
    return {node.key_value_store, world.get_random(), std::move(secrets), {"a/"}};
  }
  void put_value(KeyValueStore& target, const std::string& key, const std::string& value) {
    ASSERT_TRUE(world.wait_for(target.commit({.puts = {{key, value}}})));
  }
  std::string get_stored_value(const std::string& key) {
    return world.wait_for(node.key_value_store.get(key))->value;
  }

  simulator::Simulation simulation;
  simulator::World& world = simulation.world;
  simulator::Node node{simulation, "host-0"};
  EncryptingStore store = make_store({{1}});
};

TEST_F(EncryptingStoreTest, EveryReadDecryptsAndUnencryptedValuesStayReadable) {
  const std::vector<std::string> values = {"user-ana", "", "user-bo"};
  std::vector<std::string> watched_values;
  store.watch("a/", 0, [&](const auto& events) {
    for (const WatchEvent& event : events) watched_values.push_back(event.entry.value);
  });
  put_value(store, "a/0", values[0]);
  put_value(store, "a/1", values[1]);
  put_value(node.key_value_store, "a/2", values[2]);
  put_value(store, "b", "public");
  const Result<RangePage> page = world.wait_for(store.get_range({.prefix = "a/"}));
  for (size_t index = 0; index < values.size(); ++index) {
    EXPECT_EQ(page->entries.at(index).value, values[index]);
    EXPECT_EQ(world.wait_for(store.get(page->entries[index].key))->value, values[index]);
  }
  EXPECT_EQ(watched_values, values);
  EXPECT_EQ(get_stored_value("b"), "public");
  const std::string envelope = get_stored_value("a/0");
  EXPECT_THAT(envelope, testing::Not(HasSubstr(values[0])));
  EXPECT_FALSE(pb::RoomRecord().ParseFromString(envelope));
  put_value(store, "a/0", values[0]);
  EXPECT_NE(get_stored_value("a/0"), envelope);
}

TEST_F(EncryptingStoreTest, NeedsTheWritersSecretAmongItsOwn) {
  put_value(store, "a/0", "value");
  EncryptingStore rotated_store = make_store({{2}, {1}});
  EXPECT_EQ(world.wait_for(rotated_store.get("a/0"))->value, "value");
  put_value(rotated_store, "a/0", "value");
  EXPECT_THAT(world.wait_for(store.get("a/0")).error().message, HasSubstr("cluster_secret_file"));
}

TEST_F(EncryptingStoreTest, ListingAndWatchFailAtAValueOfAnotherSecret) {
  std::vector<std::string> watched_keys;
  auto watch = store.watch("a/", 0, [&](const auto& events) {
    for (const WatchEvent& event : events) watched_keys.push_back(event.entry.key);
  });
  EncryptingStore rotated_store = make_store({{2}, {1}});
  put_value(store, "a/0", "value");
  world.run_for(1s);
  put_value(rotated_store, "a/1", "value");
  put_value(store, "a/2", "value");
  EXPECT_THAT(world.wait_for(std::move(watch)).message, HasSubstr("cluster_secret_file"));
  world.run_for(1s);
  EXPECT_THAT(watched_keys, testing::ElementsAre("a/0"));
  EXPECT_TRUE(world.wait_for(store.get_range({.prefix = "a/"})).has_error(ErrorCode::kUnavailable));
}

TEST_F(EncryptingStoreTest, RefusesAMovedTruncatedOrAlteredValue) {
  put_value(store, "a/0", "value");
  const std::string envelope = get_stored_value("a/0");
  put_value(node.key_value_store, "a/1", envelope);
  EXPECT_FALSE(world.wait_for(store.get("a/1")));
  for (size_t index = 2; index < envelope.size(); ++index) {
    std::string altered = envelope;
    altered[index] ^= 1;
    for (const std::string& value : {envelope.substr(0, index), altered}) {
      put_value(node.key_value_store, "a/0", value);
      EXPECT_FALSE(world.wait_for(store.get("a/0"))) << index;
    }
  }
}

}  // namespace
}  // namespace cuckoo::cluster
