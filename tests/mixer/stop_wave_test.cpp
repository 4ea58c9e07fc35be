// Many rooms stop at once, and their seals have to wait.
#include <gtest/gtest.h>

#include "cluster/keys.h"
#include "mixer/commands/background_writes.h"
#include "protocol/room_state.h"
#include "tests/allocation_counter/allocation_counter.h"
#include "tests/mixer/mixer_fixture.h"

namespace cuckoo::test {
namespace {

void start_songs(MixerCluster& cluster, RoomId room_count) {
  for (RoomId room_id = 1; room_id <= room_count; ++room_id) {
    ASSERT_TRUE(cluster.create_room(room_id, 2));
    ASSERT_TRUE(cluster.apply_command(room_id, make_command(pb::COMMAND_PLAY)));
  }
  cluster.run_for(5s);
}

void stop_songs(MixerCluster& cluster, RoomId room_count) {
  for (RoomId room_id = 1; room_id <= room_count; ++room_id)
    std::ignore = cluster.send_command(room_id, make_command(pb::COMMAND_STOP));
}

/// Returns the allocations of the whole cluster in 20 s, while the stores seal that many takes.
double count_sealing_allocations(RoomId room_count) {
  MixerCluster cluster;
  cluster.seal_duration = 30s;
  start_songs(cluster, room_count);
  stop_songs(cluster, room_count);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.sealed_takes.size(), room_count);
  const size_t start_count = get_allocation_count();
  cluster.run_for(20s);
  return static_cast<double>(get_allocation_count() - start_count);
}

/// Shrinks the least window of background writes to 1.
void register_other_mixers(MixerCluster& cluster) {
  for (size_t index = 0; index < mixer::BackgroundWrites::kMinClusterWindow; ++index) {
    pb::NodeRecord node;
    node.set_id("other-" + std::to_string(index));
    node.set_role(pb::NODE_ROLE_MIXER);
    ASSERT_TRUE(cluster.simulation.etcd.get_key_space().commit(
        {.puts = {{cluster::kNodePrefix + node.id(), node.SerializeAsString()}}}));
  }
}

TEST(StopWaveTest, RoomsSkipTheirRoundsWhileTheirSealsRun) {
  const double allocation_count = count_sealing_allocations(12) - count_sealing_allocations(4);
  EXPECT_LT(allocation_count / 8 / 20, 60);
}

TEST(StopWaveTest, MixerOfALargeClusterSendsOneBackgroundWriteAtATimeToASlowEtcd) {
  constexpr RoomId kRoomCount = 12;
  constexpr Duration kCommitDelay = 250ms;
  MixerCluster cluster;
  start_songs(cluster, kRoomCount);
  register_other_mixers(cluster);
  cluster.simulation.etcd.set_commit_delay(kCommitDelay);
  stop_songs(cluster, kRoomCount);
  cluster.run_for(3s);
  EXPECT_GT(cluster.sealed_takes.size(), 0);
  EXPECT_LE(cluster.sealed_takes.size(), 3s / (2 * kCommitDelay));

  // The last room's seal is still waiting, and its next command overtakes that.
  const Time start_time = cluster.get_backend().process.now();
  ASSERT_TRUE(cluster.apply_command(kRoomCount, make_command(pb::COMMAND_CLOSE)));
  EXPECT_LT(cluster.get_backend().process.now() - start_time, 2 * kCommitDelay);
  cluster.run_for(2 * kRoomCount * kCommitDelay);
  EXPECT_EQ(cluster.sealed_takes.size(), kRoomCount);
  EXPECT_FALSE(cluster.read_record(kRoomCount).has_state());
}

TEST(StopWaveTest, TakesOfVanishedSingersFinishWithin30SecondsOnASlowEtcd) {
  constexpr RoomId kRoomCount = 12;
  MixerCluster cluster;
  for (RoomId room_id = 1; room_id <= kRoomCount; ++room_id) {
    ASSERT_TRUE(cluster.create_room(room_id, 2));
    TestSinger& singer = cluster.add_singer(room_id, "singer-" + std::to_string(room_id));
    ASSERT_TRUE(cluster.apply_command(room_id, make_command(pb::COMMAND_PLAY)));
    cluster.run_for(300ms);
    singer.node.process.kill();
  }
  register_other_mixers(cluster);
  cluster.simulation.etcd.set_commit_delay(500ms);
  const Time end_time = cluster.get_backend().process.now() + 30s;
  stop_songs(cluster, kRoomCount);
  cluster.run_for(15s);
  EXPECT_TRUE(cluster.sealed_takes.empty());
  cluster.run_for(end_time - cluster.get_backend().process.now());
  for (RoomId room_id = 1; room_id <= kRoomCount; ++room_id)
    EXPECT_EQ(cluster.read_record(room_id).open_takes_size(), 0) << room_id;
}

TEST(StopWaveTest, StandbyCountsTheSkippedRoundsOfAnAbsentSingersGracePeriod) {
  constexpr RoomId kRoom = 1;
  constexpr Duration kTimeToCrash = 9s;
  MixerCluster cluster;
  ASSERT_TRUE(cluster.create_room(kRoom, 2));
  TestSinger& singer = cluster.add_singer(kRoom, "singer");
  ASSERT_TRUE(cluster.apply_command(kRoom, make_command(pb::COMMAND_PLAY)));
  cluster.run_for(2s);
  singer.node.process.kill();
  cluster.run_for(3s);
  ASSERT_TRUE(cluster.apply_command(kRoom, make_command(pb::COMMAND_STOP)));
  cluster.run_for(kTimeToCrash);
  cluster.get_placed_mixer(kRoom, 0).node.process.kill();
  cluster.run_for(protocol::kSealGracePeriod - kTimeToCrash - 1s);
  EXPECT_TRUE(cluster.sealed_takes.empty());
  cluster.run_for(2s);
  EXPECT_EQ(cluster.sealed_takes.size(), 1);
}

}  // namespace
}  // namespace cuckoo::test
