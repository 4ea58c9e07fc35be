// Stores with less free space than StoreOptions::reserved_bytes.

#include "tests/store/store_cluster.h"

namespace cuckoo::store {
namespace {

void set_free_mib(StoreCluster& cluster, size_t index, uint64_t free_mib) {
  cluster.stores[index].disk.set_space(free_mib << 20, uint64_t{1} << 40);
}

size_t count_stored_frames(StoreCluster& cluster, size_t index, MemberId member_id = 1) {
  size_t frame_count = 0;
  cluster.stores[index].disk.visit_synced_frames(
      [&](RoomId, MemberId frame_member_id, Stamp, ByteSpan) {
        frame_count += frame_member_id == member_id ? 1 : 0;
      });
  return frame_count;
}

TEST(LowSpace, StoreCopiesNothingForSealsAndReadsThatItsPeersServe) {
  StoreCluster cluster;
  set_free_mib(cluster, 0, 100);
  cluster.run_for(1s);
  const std::vector<TakeId> take_ids = cluster.record_takes(12);
  cluster.run_for(10s);
  EXPECT_TRUE(cluster.verify_takes(take_ids));
  EXPECT_EQ(count_stored_frames(cluster, 0), 0);
}

TEST(LowSpace, StoreCopiesForASealThatNeedsItButKeepsSpaceForDeletions) {
  StoreCluster cluster;
  set_free_mib(cluster, 0, 20);
  const TakeId take_id = cluster.draw_take_id();
  cluster.append_range(take_id, 0, 20);
  ASSERT_TRUE(cluster.wait_until_saved());
  cluster.kill_store(1);
  const Future<> seal = cluster.start_seal(make_description(take_id, 20));
  cluster.run_for(1min);
  EXPECT_EQ(count_stored_frames(cluster, 0), 0);
  set_free_mib(cluster, 0, 200);
  cluster.run_for(20s);
  EXPECT_TRUE(seal.is_ready());
  EXPECT_TRUE(cluster.verify_take(take_id));
}

TEST(LowSpace, TakeIsSealedWhileAllStoresRefuseFrames) {
  StoreCluster cluster;
  const TakeId take_id = cluster.draw_take_id();
  cluster.append_range(take_id, 0, 20);
  ASSERT_TRUE(cluster.wait_until_saved());
  for (size_t index = 0; index < 3; ++index) set_free_mib(cluster, index, 200);
  cluster.run_for(2s);
  const Future<> seal = cluster.start_seal(make_description(take_id, 20));
  cluster.run_for(1s);
  ASSERT_TRUE(seal.is_ready());
  EXPECT_TRUE(cluster.verify_take(take_id));
}

TEST(LowSpace, RestartedStoreVotesInReadsButNotInTheSealOfATakeThatItCouldNotCopy) {
  StoreCluster cluster;
  const TakeId finished_id = cluster.record_takes(1)[0];
  const TakeId open_id{finished_id.room_id + 1, 1};
  const TakeId other_group_id{~finished_id.room_id, 1};
  cluster.append_range(other_group_id, 0, 20);
  cluster.run_for(1s);
  const auto old_image = cluster.stores[2].disk.copy_image();
  cluster.simulation.network.add_partition({"mixer-0"}, {"store-0"});
  cluster.append_range(open_id, 0, 20);
  ASSERT_TRUE(cluster.wait_until_saved());
  set_free_mib(cluster, 2, 250);
  cluster.stores[2].disk.restore_image(old_image);
  cluster.start_store(2);
  cluster.run_for(15s);
  cluster.kill_store(1);
  cluster.run_for(2s);
  EXPECT_TRUE(cluster.verify_take(finished_id));
  const Future<> seal = cluster.start_seal(make_description(open_id, 20), 1);
  const Future<> other_seal = cluster.start_seal(make_description(other_group_id, 20), 1);
  cluster.run_for(1min);
  EXPECT_FALSE(seal.is_ready());
  EXPECT_TRUE(other_seal.is_ready());
}

TEST(LowSpace, ErasureReachesTheChunksAfterOneThatTheStoreCannotCopy) {
  StoreCluster cluster;
  const TakeId take_id = cluster.draw_take_id();
  for (uint32_t block = 1; block < 300; ++block)
    cluster.append_range(take_id, 512 * block, 512 * block + 1);
  ASSERT_TRUE(cluster.wait_until_saved());
  cluster.wait_for(cluster.start_seal(make_description(take_id, 20)));
  cluster.run_for(1s);
  set_free_mib(cluster, 0, 100);
  cluster.stores[0].disk.flip_bits(cluster.get_random(), 20);
  ASSERT_TRUE(cluster.wait_for(cluster.get_client().erase_user("user-2")));
  cluster.run_for(10s);
  EXPECT_EQ(count_stored_frames(cluster, 0, 2), 0);
}

}  // namespace
}  // namespace cuckoo::store
