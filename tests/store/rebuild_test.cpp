// Copying whole takes in batches.

#include "store/replica/take_table.h"
#include "tests/store/store_cluster.h"

namespace cuckoo::store {
namespace {

void wipe_first_store(StoreCluster& cluster) {
  cluster.run_for(2s);
  cluster.kill_store(0);
  cluster.stores[0].disk.wipe_contents();
  cluster.start_store(0);
}

TEST(Rebuild, ManyTakesShareEachCommit) {
  StoreCluster cluster;
  cluster.record_takes(600, 2);
  // Two commits for each of 32 takes at a time would need 3.8 s.
  cluster.stores[0].disk.set_sync_delay(100ms);
  wipe_first_store(cluster);
  cluster.run_for(3s);
  EXPECT_TRUE(cluster.has_three_copies());
}

TEST(Rebuild, TakeThatExceedsARequestIsCopiedOnce) {
  StoreCluster cluster;
  const std::vector<TakeId> take_ids = cluster.record_takes(1, 20'000);
  wipe_first_store(cluster);
  cluster.run_for(5s);
  EXPECT_TRUE(cluster.has_three_copies());
  double stored_bytes = 0;
  for (const auto& [key, entry] : cluster.stores[0].disk.copy_image())
    stored_bytes += entry.blob_sequence == 0 ? 0 : static_cast<double>(entry.bytes.size());
  EXPECT_GT(stored_bytes, 512 << 10);
  EXPECT_EQ(cluster.sum_metric(0, "cuckoo_store_repaired_bytes_total"), stored_bytes);
  EXPECT_EQ(cluster.sum_metric(0, "cuckoo_store_incomplete_takes"), 0);
}

TEST(Rebuild, ChunksThatAreCorruptOnEitherSourceComeFromTheOther) {
  StoreCluster cluster;
  cluster.record_takes(20, 1200);
  cluster.run_for(2s);
  size_t blob_count = 0;
  for (const auto& [key, entry] : cluster.stores[1].disk.copy_image()) {
    if (entry.blob_sequence != 0 && !parse_disk_key(key).value().second.is_manifest())
      cluster.stores[1 + blob_count++ % 2].disk.corrupt_blob(key);
  }
  wipe_first_store(cluster);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_copy_count_range(), (std::pair<size_t, size_t>(2, 2)));
  EXPECT_EQ(cluster.sum_metric(0, "cuckoo_store_incomplete_takes"), 0);
}

TEST(Rebuild, ErasureInTheMiddleOfATakeReachesTheChunksThatAreCopiedAlready) {
  StoreCluster cluster(3, 1, {.repair_bytes_per_second = 200e3});
  cluster.record_takes(1, 10'000);
  wipe_first_store(cluster);
  while (cluster.sum_metric(0, "cuckoo_store_repaired_bytes_total") == 0) cluster.run_for(50ms);
  ASSERT_FALSE(cluster.has_three_copies());
  ASSERT_TRUE(cluster.wait_for(cluster.get_client().erase_user("user-1")));
  cluster.run_for(2min);
  const std::map<FrameId, size_t> copy_counts = cluster.count_copies();
  EXPECT_EQ(copy_counts.size(), 10'000);
  for (const auto& [frame, copy_count] : copy_counts) {
    ASSERT_EQ(frame.member_id, 2);
    ASSERT_EQ(copy_count, 3);
  }
}

}  // namespace
}  // namespace cuckoo::store
