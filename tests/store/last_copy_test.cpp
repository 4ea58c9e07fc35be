// When a copy may be deleted, confirmed or declared lost.

#include "tests/store/store_cluster.h"

namespace cuckoo::store {
namespace {

/// Returns a finished take whose only intact copy is on store 0, which is down and no longer one of
/// its replicas.
TakeId leave_last_copy_on_former_replica(StoreCluster& cluster) {
  const TakeId take_id = cluster.record_takes(1, 1500)[0];
  cluster.run_for(2s);
  cluster.kill_store(0);
  cluster.add_store("");
  cluster.run_for(20s);
  EXPECT_TRUE(cluster.wait_until_settled());
  for (const size_t index : {1, 2, 3})
    cluster.stores[index].disk.flip_bits(cluster.get_random(), 100);
  return take_id;
}

TEST(LastCopy, FormerReplicaHandsBackWhatNoScrubberHasFoundCorrupt) {
  // At the lower rate, the verification outlasts an offer.
  for (const double repair_bytes_per_second : {100e6, 20e3}) {
    StoreCluster cluster(3, 1, {.repair_bytes_per_second = repair_bytes_per_second});
    const TakeId take_id = leave_last_copy_on_former_replica(cluster);
    cluster.start_store(0);
    cluster.run_for(3s);
    ASSERT_TRUE(cluster.wait_for(cluster.get_client().drain_store("store-0")));
    EXPECT_TRUE(cluster.wait_until_settled());
    EXPECT_TRUE(cluster.has_three_copies());
    EXPECT_TRUE(cluster.verify_take(take_id));
  }
}

TEST(LastCopy, ReadAsksAFormerReplicaAndIsUnavailableWhileThatIsSilent) {
  StoreCluster cluster;
  const TakeId take_id = leave_last_copy_on_former_replica(cluster);
  EXPECT_TRUE(cluster.read_take(take_id).has_error(ErrorCode::kUnavailable));
  cluster.start_store(0);
  cluster.run_for(2s);
  EXPECT_TRUE(cluster.verify_take(take_id));
}

TEST(LastCopy, ReadThatIsInProgressWhenAFormerReplicaReturnsReportsNoLoss) {
  StoreCluster cluster;
  const TakeId take_id = leave_last_copy_on_former_replica(cluster);
  for (const size_t index : {1, 2, 3}) cluster.stores[index].disk.set_sync_delay(300ms);
  cluster.start_store(0);
  std::vector<Future<Result<pb::Manifest>>> reads;
  for (; reads.size() < 300; cluster.run_for(10ms))
    reads.push_back(cluster.get_client().get_manifest(take_id));
  for (const auto& read : reads)
    ASSERT_FALSE(cluster.wait_for(read).has_error(ErrorCode::kDataLoss));
}

TEST(LastCopy, TakesAreReadableWhileAllTheirCopiesAreOnFormerReplicas) {
  StoreCluster cluster(3, 1, {.repair_bytes_per_second = 1e3});
  const std::vector<TakeId> take_ids = cluster.record_takes(200, 100);
  cluster.run_for(2s);
  for (size_t index = 0; index < 3; ++index) cluster.kill_store(index);
  for (size_t index = 0; index < 3; ++index) cluster.add_store("");
  cluster.run_for(40s);
  for (size_t index = 0; index < 3; ++index) cluster.start_store(index);
  cluster.run_for(12s);
  EXPECT_TRUE(cluster.verify_takes(take_ids));
}

/// Returns an open take of one chunk whose only intact copy is on store 0, which is down and no
/// longer one of its replicas.
TakeId leave_open_take_on_former_replica(StoreCluster& cluster) {
  const TakeId take_id = cluster.draw_take_id();
  cluster.append_range(take_id, 0, 20);
  EXPECT_TRUE(cluster.wait_until_saved());
  cluster.run_for(1s);
  cluster.kill_store(0);
  cluster.add_store("");
  cluster.run_for(20s);
  EXPECT_TRUE(cluster.wait_until_settled());
  for (const size_t index : {1, 2, 3}) EXPECT_TRUE(cluster.stores[index].disk.truncate_blobs(1));
  return take_id;
}

void expect_first_revision_to_wait_for_store_0(StoreCluster& cluster, TakeId take_id) {
  const Future<> seal = cluster.start_seal(make_description(take_id, 20));
  cluster.run_for(1min);
  EXPECT_FALSE(seal.is_ready());
  cluster.stores[0].disk.set_read_errors(false);
  cluster.start_store(0);
  cluster.wait_for(seal);
  const auto manifest = cluster.wait_for(cluster.get_client().get_manifest(take_id, 1));
  EXPECT_EQ(manifest->stems(0).frame_count(), 20);
}

TEST(LastCopy, SealWaitsForASilentFormerReplica) {
  StoreCluster cluster;
  expect_first_revision_to_wait_for_store_0(cluster, leave_open_take_on_former_replica(cluster));
}

TEST(LastCopy, SealWaitsForAFormerReplicaWithReadErrors) {
  StoreCluster cluster;
  const TakeId take_id = leave_open_take_on_former_replica(cluster);
  cluster.stores[0].disk.set_read_errors(true);
  cluster.stores[0].disk.set_space(0);
  cluster.start_store(0);
  cluster.run_for(2s);
  expect_first_revision_to_wait_for_store_0(cluster, take_id);
}

TEST(LastCopy, SealStopsWaitingForAFormerReplicaAfterTheLostTimeout) {
  StoreCluster cluster(3, 1, {.lost_timeout = 1min});
  const TakeId take_id = leave_open_take_on_former_replica(cluster);
  const Future<> seal = cluster.start_seal(make_description(take_id, 20));
  cluster.run_for(50s);
  ASSERT_TRUE(seal.is_ready());
  EXPECT_EQ(cluster.wait_for(cluster.get_client().get_manifest(take_id))->lost_ranges_size(), 1);
}

void expect_revision_without_lost_ranges(StoreCluster& cluster, TakeId take_id) {
  cluster.run_for(2min);
  const auto manifest = cluster.wait_for(cluster.get_client().get_manifest(take_id));
  ASSERT_TRUE(manifest) << manifest.error().message;
  EXPECT_EQ(manifest->revision(), 2);
  EXPECT_EQ(manifest->lost_ranges_size(), 0);
  EXPECT_EQ(manifest->stems(0).frame_count(), 20);
}

TEST(LastCopy, AFormerReplicaThatReturnsAfterTheLostTimeoutCompletesTheTake) {
  StoreCluster cluster(3, 1, {.lost_timeout = 1min});
  const TakeId take_id = leave_open_take_on_former_replica(cluster);
  cluster.wait_for(cluster.start_seal(make_description(take_id, 20)));
  cluster.run_for(10min);
  ASSERT_EQ(cluster.wait_for(cluster.get_client().get_manifest(take_id))->lost_ranges_size(), 1);
  cluster.start_store(0);
  expect_revision_without_lost_ranges(cluster, take_id);
}

TEST(LastCopy, MoveWaitsForTheOnlyIntactCopyOfAnOpenTake) {
  StoreCluster cluster;
  cluster.kill_store(2);
  const TakeId take_id = cluster.draw_take_id();
  cluster.append_range(take_id, 0, 20);
  ASSERT_TRUE(cluster.wait_until_saved());
  cluster.kill_store(0);
  ASSERT_TRUE(cluster.stores[1].disk.truncate_blobs(1));
  cluster.start_store(2);
  cluster.add_store("");
  cluster.run_for(6min);
  EXPECT_TRUE(has_earlier_replicas(get_group(*cluster.get_map(), take_id.room_id)));
  expect_first_revision_to_wait_for_store_0(cluster, take_id);
}

TEST(LastCopy, SealWaitsForTheEndOfReadErrors) {
  StoreCluster cluster;
  const TakeId take_id = cluster.draw_take_id();
  cluster.append_range(take_id, 0, 20);
  ASSERT_TRUE(cluster.wait_until_saved());
  for (StoreCluster::Store& store : cluster.stores) store.disk.set_read_errors(true);
  const Future<> seal = cluster.start_seal(make_description(take_id, 20));
  cluster.run_for(1min);
  for (StoreCluster::Store& store : cluster.stores) store.disk.set_read_errors(false);
  cluster.wait_for(seal);
  const auto manifest = cluster.wait_for(cluster.get_client().get_manifest(take_id, 1));
  EXPECT_EQ(manifest->stems(0).frame_count(), 20);
}

TEST(LastCopy, ChunkThatStaysUnreadableIsSealedAsLostAfterTheLostTimeout) {
  StoreCluster cluster(3, 1, {.lost_timeout = 1min});
  const TakeId take_id = cluster.draw_take_id();
  cluster.append_range(take_id, 0, 20);
  cluster.run_for(1s);
  cluster.stores[0].disk.set_read_errors(true);
  for (const size_t index : {1, 2}) ASSERT_TRUE(cluster.stores[index].disk.truncate_blobs(1));
  const Future<> seal = cluster.start_seal(make_description(take_id, 20));
  cluster.run_for(55s);
  EXPECT_FALSE(seal.is_ready());
  cluster.run_for(25s);
  ASSERT_TRUE(seal.is_ready());
  EXPECT_EQ(cluster.wait_for(cluster.get_client().get_manifest(take_id))->lost_ranges_size(), 1);
}

TEST(LastCopy, ReadErrorsThatEndAfterTheLostTimeoutCompleteTheTake) {
  StoreCluster cluster(3, 1, {.lost_timeout = 1min});
  const TakeId take_id = cluster.draw_take_id();
  cluster.append_range(take_id, 0, 20);
  cluster.run_for(1s);
  cluster.stores[0].disk.set_read_errors(true);
  for (const size_t index : {1, 2}) ASSERT_TRUE(cluster.stores[index].disk.truncate_blobs(1));
  cluster.wait_for(cluster.start_seal(make_description(take_id, 20)));
  cluster.run_for(10min);
  ASSERT_EQ(cluster.wait_for(cluster.get_client().get_manifest(take_id))->lost_ranges_size(), 1);
  cluster.stores[0].disk.set_read_errors(false);
  expect_revision_without_lost_ranges(cluster, take_id);
}

TEST(LastCopy, ChunkThatNoStoreHasIntactDelaysNoMoveAndIsNamedByTheDrain) {
  StoreCluster cluster;
  const TakeId take_id = cluster.record_takes(1, 200)[0];
  cluster.run_for(2s);
  for (size_t index = 0; index < 3; ++index) {
    cluster.kill_store(index);
    SeededRandom random(1);
    ASSERT_TRUE(cluster.stores[index].disk.flip_bits(random, 1));
    cluster.start_store(index);
  }
  cluster.run_for(10s);
  ASSERT_TRUE(cluster.read_take(take_id).has_error(ErrorCode::kDataLoss));
  for (size_t count = 0; count < 3; ++count) cluster.add_store("");
  ASSERT_TRUE(cluster.wait_until_settled());
  const auto drain_store = [&](size_t index) {
    return cluster.wait_for(cluster.get_client().drain_store(cluster.stores[index].id));
  };
  for (size_t index = 0; index < 3; ++index) std::ignore = drain_store(index);
  cluster.run_for(1min);
  for (size_t index = 0; index < 3; ++index) {
    EXPECT_EQ(cluster.sum_metric(index, "cuckoo_store_groups"), 0);
    const Status status = drain_store(index);
    ASSERT_TRUE(status.has_error(ErrorCode::kConflict));
    EXPECT_NE(status.error().message.find(format_take_id(take_id)), std::string::npos);
  }
  ASSERT_TRUE(cluster.wait_for(cluster.get_client().delete_take(take_id)));
  EXPECT_TRUE(cluster.wait_until_settled());
  EXPECT_TRUE(drain_store(0));
}

TEST(LastCopy, StoreWhoseIndexIsNewerThanItsFilesIsActiveOnlyOnceItIsRepaired) {
  StoreCluster cluster(3, 1, {.scrub_bytes_per_second = 100});
  cluster.record_takes(20, 600);
  // The scrubber reaches these takes last. The second stays open.
  cluster.append_range({UINT64_MAX - 1, 1}, 0, 600);
  ASSERT_TRUE(cluster.wait_until_saved());
  cluster.wait_for(cluster.start_seal(make_description({UINT64_MAX - 1, 1}, 600)));
  cluster.append_range({UINT64_MAX, 1}, 0, 20);
  cluster.run_for(1s);
  cluster.kill_store(0);
  cluster.stores[0].disk.truncate_blobs(10'000);
  cluster.start_store(0);
  cluster.run_for(2s);
  ASSERT_TRUE(cluster.wait_until_settled(20s));
  EXPECT_TRUE(cluster.has_three_copies());
}

TEST(LastCopy, StoreThatReachesNoPeerRefusesAReadOfWhatItLacksAtOnce) {
  StoreCluster cluster;
  const TakeId take_id = cluster.record_takes(1)[0];
  cluster.run_for(1s);
  for (size_t index = 0; index < 3; ++index) {
    simulator::Network::HostSet peers{"store-0", "store-1", "store-2"};
    peers.erase(cluster.stores[index].id);
    const auto partition =
        cluster.simulation.network.add_partition({cluster.stores[index].id}, peers);
    cluster.stores[index].disk.flip_bits(cluster.get_random(), 20);
    cluster.run_for(2s);
    const Time start_time = cluster.simulation.world.get_true_time();
    EXPECT_TRUE(cluster.verify_take(take_id));
    EXPECT_LT(cluster.simulation.world.get_true_time() - start_time, 1s);
    cluster.simulation.network.heal_partition(partition);
    cluster.start_store(index);
    ASSERT_TRUE(cluster.wait_until_settled());
  }
}

}  // namespace
}  // namespace cuckoo::store
