#include <gtest/gtest.h>

#include "protocol/room_state.h"
#include "tests/allocation_counter/allocation_counter.h"
#include "tests/mixer/mixer_fixture.h"

namespace cuckoo::test {
namespace {

/// Returns the allocations of the whole cluster in 20 s, with that many rooms of one absent member.
/// The control threads stall for `stall_time` in every 200 ms of them.
double count_idle_allocations(RoomId room_count, Duration stall_time = {}) {
  MixerCluster cluster(0);
  cluster.separates_mix_threads = true;
  for (int index = 0; index < 4; ++index)
    cluster.mixers.emplace_back(cluster, "mixer-" + std::to_string(index));
  cluster.run_for(4s);
  for (RoomId room_id = 1; room_id <= room_count; ++room_id) {
    EXPECT_TRUE(cluster.create_room(room_id, 2, room_id % cluster.mixers.size()));
    cluster.add_singer(room_id, "singer-" + std::to_string(room_id)).node.process.kill();
  }
  cluster.run_for(15s);
  const size_t start_count = get_allocation_count();
  for (Duration elapsed{}; elapsed < 20s; elapsed += 200ms) {
    for (MixerHost& host : cluster.mixers) host.node.process.stall_for(stall_time);
    cluster.run_for(200ms);
  }
  return static_cast<double>(get_allocation_count() - start_count);
}

TEST(IdleRoomTest, MakesUnder20AllocationsPerSecondOnItsThreeMixers) {
  const double allocation_count = count_idle_allocations(32) - count_idle_allocations(16);
  EXPECT_LT(allocation_count / 16 / 20, 20);
}

TEST(IdleRoomTest, StallsOfTheControlThreadWakeNoRoom) {
  const double allocation_count =
      count_idle_allocations(32, 190ms) - count_idle_allocations(16, 190ms);
  EXPECT_LT(allocation_count / 16 / 20, 20);
}

TEST(IdleRoomTest, StandbyTakesNoRoomUntilASecondAfterItsLastStall) {
  constexpr RoomId kRoom = 1;
  // The standby runs one round in 4 s, which would report the stalls too.
  for (const Duration start_delay : {10s, 11s, 12s, 13s}) {
    MixerCluster cluster(0);
    cluster.separates_mix_threads = true;
    for (const char* node_id : {"mixer-0", "mixer-1"})
      cluster.mixers.emplace_back(cluster, node_id);
    cluster.run_for(4s);
    ASSERT_TRUE(cluster.create_room(kRoom, 2));
    cluster.add_singer(kRoom, "singer");
    cluster.run_for(start_delay);
    cluster.mixers[0].reaches_stores = false;
    for (Duration elapsed{}; elapsed < 6s; elapsed += 200ms) {
      cluster.mixers[1].node.process.stall_for(190ms);
      cluster.run_for(200ms);
    }
    EXPECT_EQ(&cluster.get_placed_mixer(kRoom, 0), &cluster.mixers[0]);
    cluster.run_for(3s);
    EXPECT_EQ(&cluster.get_placed_mixer(kRoom, 0), &cluster.mixers[1]);
  }
}

/// Returns the allocations of a mixer in 2 s without etcd, during which no room skips its rounds.
double count_outage_allocations(RoomId room_count) {
  MixerCluster cluster(0);
  cluster.mixers.emplace_back(cluster, "mixer-0", 300);
  cluster.run_for(4s);
  for (RoomId room_id = 1; room_id <= room_count; ++room_id) {
    cluster.offer_room(room_id, 2, 0);
    cluster.run_for(200us);
  }
  cluster.run_for(1s);
  EXPECT_TRUE(cluster.read_record(room_count).has_state());
  cluster.simulation.etcd.kill_all_members();
  cluster.run_for(2s);
  const size_t start_count = get_allocation_count();
  cluster.run_for(2s);
  return static_cast<double>(get_allocation_count() - start_count);
}

TEST(IdleRoomTest, RoundsHaveALimitedRateHoweverManyRoomsAreDue) {
  EXPECT_LT(count_outage_allocations(4000), 1.2 * count_outage_allocations(2000));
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
