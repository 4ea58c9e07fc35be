#include <gtest/gtest.h>

#include <numeric>

#include "cluster/feed_events.pb.h"
#include "cluster/keys.h"
#include "tests/mixer/mixer_fixture.h"

namespace cuckoo::test {
namespace {

/// Returns the sequence of each event in etcd, in the feed's order.
std::vector<uint32_t> list_stored_sequences(const simulator::KeySpace& key_space) {
  std::vector<cluster::KeyValue> entries =
      key_space.get_range({.prefix = cluster::kEventSegmentPrefix})->entries;
  std::ranges::sort(entries, {}, &cluster::KeyValue::revision);
  std::vector<uint32_t> sequences;
  for (const cluster::KeyValue& entry : entries) {
    pb::EventSegment segment;
    EXPECT_TRUE(segment.ParseFromString(entry.value));
    for (const api::Event& event : segment.batches(0).events())
      sequences.push_back(event.sequence());
  }
  return sequences;
}

// A slow commit makes the primary write a seek again, and its successor inherits unannounced ones.
TEST(FeedEventsTest, EachCommandHasOneEventThroughRewritesAndATakeover) {
  constexpr RoomId kRoomId = 1;
  for (const Duration commit_delay : {0ms, 400ms, 2200ms}) {
    for (Duration kill_delay = 0ms; kill_delay < 3s; kill_delay += 230ms) {
      SCOPED_TRACE(testing::Message() << "commit_delay_ms " << commit_delay / 1ms
                                      << ", kill_delay_ms " << kill_delay / 1ms);
      MixerCluster mixers;
      ASSERT_TRUE(mixers.create_room(kRoomId, 2));
      mixers.add_singer(kRoomId, "ana");
      ASSERT_TRUE(mixers.apply_command(kRoomId, make_command(pb::COMMAND_PLAY)));
      MixerHost& primary = mixers.get_placed_mixer(kRoomId, 0);
      mixers.simulation.etcd.set_commit_delay(commit_delay);
      const auto seek = mixers.send_command(kRoomId, make_command(pb::COMMAND_SEEK, 100));
      mixers.run_for(kill_delay);
      primary.node.process.kill();
      mixers.run_for(3s);
      mixers.simulation.etcd.set_commit_delay(0s);
      ASSERT_TRUE(mixers.simulation.world.wait_for(seek));
      mixers.run_for(5s);
      // The creation has sequence 0, and the first command 2.
      std::vector<uint32_t> expected(mixers.read_record(kRoomId).state().sequence());
      std::iota(expected.begin() + 1, expected.end(), 2);
      EXPECT_EQ(list_stored_sequences(mixers.simulation.etcd.get_key_space()), expected);
    }
  }
}

}  // namespace
}  // namespace cuckoo::test
