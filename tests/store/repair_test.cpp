// Scrubbing, rebuilding, draining and replacing stores.

#include <gmock/gmock.h>

#include "store/client/blob_format.h"
#include "store/client/take_state.h"
#include "tests/store/store_cluster.h"

namespace cuckoo::store {
namespace {

using testing::HasSubstr;

TEST(Fault, ScrubberRepairsFlippedBitsAndTruncation) {
  StoreCluster cluster(3, 1, {.scrub_interval = 10s});
  cluster.record_takes(20, 600);
  cluster.append_range(cluster.draw_take_id(), 0, 20);
  cluster.run_for(1s);
  cluster.stores[0].disk.flip_bits(cluster.get_random(), 30);
  cluster.stores[0].disk.truncate_blobs(100'000);
  ASSERT_FALSE(cluster.has_three_copies());
  cluster.run_for(15s);
  EXPECT_TRUE(cluster.has_three_copies());
}

double count_scrub_passes(StoreCluster& cluster) {
  Metrics metrics;
  cluster.stores[0].service->collect_metrics(metrics);
  return std::ranges::find(metrics, "cuckoo_store_scrub_passes_total", &Metric::name)->value;
}

TEST(Fault, TruncatedChunkIsCountedWhetherARepairOrAReadReplacesIt) {
  for (const bool is_read : {false, true}) {
    StoreCluster cluster;
    const TakeId take_id = cluster.draw_take_id();
    cluster.append_range(take_id, 0, 20);
    cluster.run_for(1s);
    cluster.wait_for(cluster.start_seal(make_description(take_id, 20)));
    cluster.run_for(1s);
    ASSERT_TRUE(cluster.stores[0].disk.truncate_blobs(1));
    if (is_read) {
      const auto listing = cluster.wait_for(cluster.call_store<pb::TakeStateResponse>(
          0, make_take_message<pb::ListBlobsRequest>(take_id), 1s));
      pb::ReadManifestRequest request;
      *request.mutable_state() = listing->state();
      ASSERT_TRUE(cluster.wait_for(cluster.call_store<pb::Manifest>(0, request, 1s)));
    } else {
      cluster.start_store(0);
    }
    cluster.run_for(10s);
    Metrics metrics;
    cluster.stores[0].service->collect_metrics(metrics);
    EXPECT_EQ(std::ranges::find(metrics, "cuckoo_store_corrupt_blobs_total", &Metric::name)->value,
              1);
  }
}

TEST(Fault, ScrubberOutrunsAppendsThatExceedItsConfiguredRate) {
  StoreCluster cluster(3, 1, {.scrub_bytes_per_second = 100, .scrub_interval = 10s});
  const TakeId take_id = cluster.draw_take_id();
  // The second pass covers 10 s of appends.
  for (uint32_t second = 0; second < 18; ++second) {
    cluster.append_range(take_id, 50 * second, 50 * second + 50);
    cluster.run_for(1s);
  }
  EXPECT_EQ(count_scrub_passes(cluster), 2);
}

TEST(Fault, ScrubPassContinuesAfterARestart) {
  StoreCluster cluster;
  cluster.record_takes(4, 4000);
  cluster.run_for(1s);
  size_t byte_count = 0;
  cluster.stores[0].disk.visit_synced_frames(
      [&](RoomId, MemberId, Stamp, ByteSpan payload) { byte_count += payload.size(); });
  cluster.options.scrub_bytes_per_second = static_cast<double>(byte_count) / 100;
  for (const int expected_count : {0, 1}) {
    cluster.start_store(0);
    cluster.run_for(90s);
    EXPECT_EQ(count_scrub_passes(cluster), expected_count);
  }
}

TEST(Fault, OnlyCopyOfAChunkThatIsDamagedAfterItsHashingIsLeftOutOfTheTake) {
  StoreCluster cluster;
  const TakeId take_id = cluster.draw_take_id();
  const MapPointer map = cluster.get_map();
  const size_t sealer_index =
      *find_store(*map, get_preferred_sealer(*map, take_id.room_id).node_id());
  for (uint32_t block = 1; block <= 20; ++block) {
    cluster.append_range(take_id, block * kBlockFrames, block * kBlockFrames + 1);
  }
  ASSERT_TRUE(cluster.wait_until_saved());
  std::string blob = start_blob();
  append_chunk_frame(blob, {1, 0, "unacknowledged"});
  pb::AppendRequest request;
  *request.add_chunks() = finish_chunk(blob, take_id, {1, 0, 1});
  request.add_group_epochs(get_group(*map, take_id.room_id).epoch());
  ASSERT_TRUE(cluster.wait_for(cluster.call_store<pb::AppendResponse>(sealer_index, request, 1s)));
  cluster.run_for(10s);
  cluster.stores[sealer_index].disk.truncate_blobs(1);
  cluster.wait_for(cluster.start_seal(make_description(take_id, 21 * kBlockFrames)));
  EXPECT_TRUE(cluster.verify_take(take_id));
}

TEST(Fault, SealKeepsACorruptChunkThatASlowReplicaHasYetToAcknowledge) {
  // Each store seals once.
  for (const RoomId room_id : {3, 4, 5}) {
    StoreCluster cluster;
    const TakeId take_id{room_id, 1};
    cluster.simulation.network.add_partition({"mixer-0"}, {"store-1"});
    cluster.stores[0].disk.set_sync_delay(2s);
    cluster.append_range(take_id, 0, 10);
    cluster.run_for(300ms);
    ASSERT_TRUE(cluster.stores[2].disk.truncate_blobs(1));
    cluster.wait_for(cluster.start_seal(make_description(take_id, 10), 1));
    ASSERT_TRUE(cluster.wait_until_saved());
    EXPECT_TRUE(cluster.verify_take(take_id));
  }
}

TEST(Fault, ReadFailsClearlyWithTooFewIntactReplicas) {
  StoreCluster cluster;
  const TakeId take_id = cluster.record_takes(1, 1500)[0];
  cluster.run_for(1s);
  for (StoreCluster::Store& store : cluster.stores) {
    SeededRandom same_bit(1);
    store.disk.flip_bits(same_bit, 1);
  }
  EXPECT_TRUE(cluster.read_take(take_id).has_error(ErrorCode::kDataLoss));
  cluster.kill_store(0);
  cluster.kill_store(1);
  EXPECT_THAT(cluster.read_take(take_id).error().message, HasSubstr("too few intact replicas"));
}

TEST(Fault, EveryDiskCanBeLostInTurn) {
  StoreCluster cluster;
  std::vector<TakeId> take_ids = cluster.record_takes(600, 2);
  cluster.append_range(take_ids.emplace_back(cluster.draw_take_id()), 0, 20);
  ASSERT_TRUE(cluster.wait_until_saved());
  for (size_t index = 0; index < 3; ++index) {
    cluster.stores[index].disk.wipe_contents();
    if (index != 0) cluster.start_store(index);
    ASSERT_TRUE(cluster.wait_until_settled(20s));
    EXPECT_TRUE(cluster.has_three_copies());
  }
  cluster.wait_for(cluster.start_seal(make_description(take_ids.back(), 20)));
  EXPECT_TRUE(cluster.verify_takes(take_ids));
}

TEST(Fault, StatusOfAWipedStoreIsActiveOnlyOnceItIsRebuilt) {
  StoreCluster cluster;
  cluster.record_takes(5);
  cluster.stores[0].disk.wipe_contents();
  cluster.start_store(0);
  const auto is_active = [&] {
    const pb::StoreStatus status =
        cluster.wait_for(cluster.get_client().get_store_statuses())->at(0);
    return status.state() == pb::STORE_STATE_ACTIVE &&
           status.node_incarnation() == cluster.stores[0].directory->get_self().incarnation();
  };
  for (int poll_count = 0; !is_active(); ++poll_count) {
    ASSERT_LT(poll_count, 1000);
    cluster.run_for(10ms);
  }
  EXPECT_TRUE(cluster.has_three_copies());
}

TEST(Fault, StoreThatReachesOnlyEtcdIsAbsentUntilItsLinksReturn) {
  StoreCluster cluster;
  cluster.start_store(2);
  const auto partition =
      cluster.simulation.network.add_partition({"store-0"}, {"store-1", "store-2", "mixer-0"});
  cluster.append_range(cluster.draw_take_id(), 0, 20);
  cluster.run_for(20s);
  EXPECT_EQ(cluster.get_store_state(0), pb::STORE_STATE_ABSENT);
  cluster.simulation.network.heal_partition(partition);
  EXPECT_TRUE(cluster.wait_until_saved());
  EXPECT_TRUE(cluster.wait_until_settled());
  EXPECT_TRUE(cluster.has_three_copies());
}

TEST(Fault, PlacementLeaderThatReceivesNothingFromEtcdIsReplaced) {
  StoreCluster cluster(5);
  const std::vector<TakeId> take_ids = cluster.record_takes(20);
  const auto partition =
      cluster.simulation.network.add_partition({"etcd-0", "etcd-1", "etcd-2"}, {"store-0"}, true);
  cluster.kill_store(4);
  cluster.run_for(28s);
  ASSERT_NE(cluster.stores[1].directory->find_node("store-0"), nullptr);
  EXPECT_EQ(cluster.get_store_state(4), pb::STORE_STATE_ABSENT);
  EXPECT_TRUE(cluster.verify_takes(take_ids));
  cluster.simulation.network.heal_partition(partition);
  EXPECT_TRUE(cluster.wait_until_settled());
  EXPECT_TRUE(cluster.has_three_copies());
}

TEST(Fault, WipedStoreSavesNewFramesWhileItStillCopiesOldOnes) {
  StoreCluster cluster(3, 1, {.repair_bytes_per_second = 100});
  const TakeId take_id = cluster.draw_take_id();
  cluster.append_range(take_id, 0, 500);
  ASSERT_TRUE(cluster.wait_until_saved());
  cluster.stores[0].disk.wipe_contents();
  cluster.start_store(0);
  cluster.run_for(2s);
  cluster.kill_store(1);
  cluster.append_range(take_id, 500, 510);
  EXPECT_TRUE(cluster.wait_until_saved(1s));
}

TEST(Fault, DeadStoresAreReplacedAndThenRemovedFromTheMap) {
  StoreCluster cluster(6, 1, {.lost_timeout = 1min}, 2);
  const std::vector<TakeId> take_ids = cluster.record_takes(50);
  cluster.kill_store(0);
  cluster.kill_store(1);  // The same rack.
  EXPECT_TRUE(cluster.verify_takes(take_ids));
  ASSERT_TRUE(cluster.wait_until_settled(40s));
  EXPECT_TRUE(cluster.has_three_copies());
  cluster.kill_store(2);
  EXPECT_TRUE(cluster.verify_takes(take_ids));
  cluster.run_for(80s);
  EXPECT_TRUE(cluster.has_three_copies());
  EXPECT_EQ(cluster.get_map()->stores_size(), 3);
}

TEST(Fault, AnotherRackMayFailOnceTheReturnedStoresAreActive) {
  // The copies that replace the first rack are incomplete when it returns.
  StoreCluster cluster(6, 1, {.repair_bytes_per_second = 500}, 2);
  const std::vector<TakeId> take_ids = cluster.record_takes(200);
  for (const size_t index : {0, 1}) cluster.kill_store(index);
  cluster.run_for(20s);
  const auto count_shared_rack_groups = [&] {
    uint32_t count = 0;
    const auto statuses = cluster.wait_for(cluster.get_client().get_store_statuses());
    for (const pb::StoreStatus& status : *statuses) count += status.shared_rack_group_count();
    return count;
  };
  EXPECT_EQ(count_shared_rack_groups(), kGroupCount);
  for (const size_t index : {0, 1}) cluster.start_store(index);
  for (int round = 0; cluster.get_store_state(0) != pb::STORE_STATE_ACTIVE ||
                      cluster.get_store_state(1) != pb::STORE_STATE_ACTIVE;
       ++round) {
    ASSERT_LT(round, 3000);
    cluster.run_for(200ms);
  }
  EXPECT_EQ(count_shared_rack_groups(), 0);
  for (const size_t index : {2, 3}) cluster.kill_store(index);
  EXPECT_TRUE(cluster.verify_takes(take_ids));
}

TEST(Fault, AllStoresCanBeReplacedByAddingAndDraining) {
  StoreCluster cluster;
  const auto drain_store = [&](const std::string& id) {
    return cluster.wait_for(cluster.get_client().drain_store(id));
  };
  const std::vector<TakeId> take_ids = cluster.record_takes(50);
  EXPECT_TRUE(drain_store("store-0").has_error(ErrorCode::kConflict));
  EXPECT_TRUE(drain_store("mixer-0").has_error(ErrorCode::kNotFound));
  for (size_t index = 0; index < 3; ++index) cluster.add_store("");
  cluster.run_for(3s);
  for (size_t index = 0; index < 3; ++index) ASSERT_TRUE(drain_store(cluster.stores[index].id));
  ASSERT_TRUE(cluster.wait_until_settled());
  for (size_t index = 0; index < 3; ++index) {
    EXPECT_EQ(cluster.get_store_state(index), pb::STORE_STATE_DRAINED);
    cluster.kill_store(index);
  }
  EXPECT_TRUE(cluster.has_three_copies());
  EXPECT_TRUE(cluster.verify_takes(take_ids));
}

TEST(Fault, DrainCompletesWhenCopyingATakeOutlastsTheCallTimeout) {
  StoreCluster cluster(4, 1, {.repair_bytes_per_second = 10e3});
  cluster.record_takes(4, 1500);
  ASSERT_TRUE(cluster.wait_for(cluster.get_client().drain_store("store-0")));
  EXPECT_TRUE(cluster.wait_until_settled(5min));
  EXPECT_TRUE(cluster.has_three_copies());
}

}  // namespace
}  // namespace cuckoo::store
