#include <gtest/gtest.h>

#include "protocol/room_state.h"
#include "tests/allocation_counter/allocation_counter.h"
#include "tests/mixer/mixer_fixture.h"

namespace cuckoo::test {
namespace {

/// Returns the allocations of the whole cluster in 20 s, with that many rooms of one absent member.
double count_idle_allocations(RoomId room_count) {
  MixerCluster cluster;
  for (RoomId room_id = 1; room_id <= room_count; ++room_id) {
    EXPECT_TRUE(cluster.create_room(room_id, 2, room_id % cluster.mixers.size()));
    cluster.add_singer(room_id, "singer-" + std::to_string(room_id)).node.process.kill();
  }
  cluster.run_for(15s);
  const size_t start_count = get_allocation_count();
  cluster.run_for(20s);
  return static_cast<double>(get_allocation_count() - start_count);
}

TEST(IdleRoomTest, MakesUnder20AllocationsPerSecondOnItsThreeMixers) {
  const double allocation_count = count_idle_allocations(32) - count_idle_allocations(16);
  EXPECT_LT(allocation_count / 16 / 20, 20);
}

TEST(IdleRoomTest, SkippedRoundsDelayNoTimeout) {
  constexpr RoomId kRoom = 1;
  MixerCluster cluster;
  ASSERT_TRUE(cluster.create_room(kRoom, 2));
  cluster.add_singer(kRoom, "singer").node.process.kill();
  // The member counts as connected for the first 2.5 s of its silence.
  cluster.run_for(protocol::kMemberTimeout + 1500ms);
  EXPECT_EQ(cluster.read_record(kRoom).state().members_size(), 1);
  cluster.run_for(1500ms);
  EXPECT_EQ(cluster.read_record(kRoom).state().members_size(), 0);
  cluster.run_for(protocol::kEmptyRoomTimeout - protocol::kMemberTimeout - 1500ms);
  EXPECT_EQ(cluster.read_record(kRoom).state().room_id(), kRoom);
  cluster.run_for(2s);
  EXPECT_FALSE(cluster.read_record(kRoom).has_state());
}

TEST(IdleRoomTest, StandbyCountsTheSkippedRoundsOfAnAbsentMember) {
  constexpr RoomId kRoom = 1;
  MixerCluster cluster;
  ASSERT_TRUE(cluster.create_room(kRoom, 2));
  cluster.add_singer(kRoom, "singer").node.process.kill();
  cluster.run_for(40s);
  cluster.get_placed_mixer(kRoom, 0).node.process.kill();
  cluster.run_for(protocol::kMemberTimeout - 40s + 1500ms);
  EXPECT_EQ(cluster.read_record(kRoom).state().members_size(), 1);
  cluster.run_for(1500ms);
  EXPECT_EQ(cluster.read_record(kRoom).state().members_size(), 0);
}

}  // namespace
}  // namespace cuckoo::test
