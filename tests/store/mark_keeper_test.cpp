// A store outside a group reveals a rollback of which neither etcd nor a writer has a mark.

#include <gtest/gtest-spi.h>

#include "protocol/mixer_rpc.pb.h"
#include "store/replica/take_table.h"
#include "tests/store/store_cluster.h"

namespace cuckoo::store {
namespace {

/// The take is on stores 0 to 2. Store 2 is down, and store 0 reaches neither etcd nor a store
/// outside the group.
class KeptMarks : public testing::Test {
 protected:
  explicit KeptMarks(size_t store_count = 4) : cluster_(store_count) {
    EXPECT_TRUE(cluster_.wait_until_settled());
    const MapPointer map = cluster_.get_map();
    const auto is_keeper = [&](StoreIndex index) {
      return map->stores(index).node_id() >= "store-3";
    };
    while (std::ranges::any_of(get_replicas(get_group(*map, take_id_.room_id)), is_keeper))
      take_id_ = cluster_.draw_take_id();
    cluster_.append_range(take_id_, 0, 20);
    EXPECT_TRUE(cluster_.wait_until_saved());
    cluster_.wait_for(cluster_.start_seal(make_description(take_id_, 40)));
    cluster_.run_for(1s);
    cluster_.kill_store(2);
    partition_ = network_.add_partition(
        {"store-0"}, {"store-3", "store-4", "store-5", "mixer-1", "etcd-0", "etcd-1", "etcd-2"});
    cluster_.run_for(1s);
    old_image_ = cluster_.stores[0].disk.copy_image();
  }

  /// Kills every store, and restarts stores 0 and 2 and `keeper_indexes`. Store 1 has the only
  /// other copy.
  bool is_rollback_detected(const std::vector<size_t>& keeper_indexes = {3}) {
    for (size_t index = 0; index < cluster_.stores.size(); ++index) cluster_.kill_store(index);
    network_.add_partition({"mixer-0", "client"}, {"store-0", "store-3", "store-4", "store-5",
                                                   "etcd-0", "etcd-1", "etcd-2"});
    cluster_.run_for(6s);
    network_.heal_partition(partition_);
    cluster_.stores[0].disk.restore_image(old_image_);
    for (const size_t index : {0, 2}) cluster_.start_store(index);
    for (const size_t index : keeper_indexes) cluster_.start_store(index);
    simulator::Node node(cluster_.simulation, "client-1");
    const std::unique_ptr<StoreClient> client = create_store_client(node.get_environment());
    cluster_.run_for(6min);
    const Result<pb::Manifest> manifest = cluster_.wait_for(client->get_manifest(take_id_));
    node.process.kill();
    return manifest.has_error(ErrorCode::kUnavailable);
  }

  void save_range_without_etcd(uint32_t first_index, uint32_t end_index) {
    network_.add_partition({"mixer-0"}, {"etcd-0", "etcd-1", "etcd-2"});
    cluster_.append_range(take_id_, first_index, end_index);
    EXPECT_TRUE(cluster_.wait_until_saved(1s));
  }

  StoreCluster cluster_;
  simulator::Network& network_ = cluster_.simulation.network;
  TakeId take_id_ = cluster_.draw_take_id();
  simulator::Network::PartitionId partition_{};
  harness::SimulatedDisk::Image old_image_;
};

/// Writers choose stores 3 and 4 first.
class KeptMarksOfSixStores : public KeptMarks {
 protected:
  KeptMarksOfSixStores() : KeptMarks(6) {}
};

TEST_F(KeptMarks, RevealTheLossOfAChunkThatWasSavedWithoutEtcd) {
  save_range_without_etcd(20, 40);
  EXPECT_TRUE(is_rollback_detected());
}

TEST_F(KeptMarks, RevealTheLossOfADeletionAfterALossOfEtcd) {
  ASSERT_TRUE(cluster_.wait_for(cluster_.get_client().delete_take(take_id_)));
  cluster_.simulation.etcd.lose_all_data();
  EXPECT_TRUE(is_rollback_detected());
}

TEST_F(KeptMarks, KnownIssueRollbackStaysHiddenWhileTheKeeperIsDown) {
  ASSERT_TRUE(cluster_.wait_for(cluster_.get_client().delete_take(take_id_)));
  cluster_.simulation.etcd.lose_all_data();
  const bool is_detected = is_rollback_detected({});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_detected) << "WRONG-1", "WRONG-1");
}

TEST_F(KeptMarks, RevealTheLossOfADeletionThatAReplicaHasWrittenBack) {
  pb::ReadManifestRequest request;
  request.mutable_state()->ParseFromString(
      old_image_.at(make_take_key(TakeIndex::kStates, take_id_)).bytes);
  cluster_.stores[0].disk.set_full(true);
  ASSERT_FALSE(cluster_.wait_for(cluster_.get_client().delete_take(take_id_)));
  cluster_.stores[0].disk.set_full(false);
  ASSERT_TRUE(cluster_.wait_for(cluster_.call_store<pb::Manifest>(1, request, 5s))
                  .has_error(ErrorCode::kNotFound));
  cluster_.simulation.etcd.lose_all_data();
  EXPECT_TRUE(is_rollback_detected());
}

TEST_F(KeptMarks, ReachAKeeperThatReturnsWhileTheMixerRuns) {
  cluster_.kill_store(3);
  cluster_.simulation.etcd.kill_all_members();
  save_range_without_etcd(20, 40);
  cluster_.kill_store(1);
  cluster_.run_for(20s);
  cluster_.start_store(3);
  cluster_.run_for(7s);
  cluster_.simulation.etcd.restart_all_members();
  EXPECT_TRUE(is_rollback_detected());
}

TEST_F(KeptMarks, RevealTheLossOfARevisionThatWasReadBeforeItsSealerSentThem) {
  // The sealer is store 1, whose marks never arrive.
  network_.add_partition({"store-1"}, {"store-3"});
  ASSERT_TRUE(cluster_.upload_range(take_id_, 20, 40));
  ASSERT_TRUE(
      cluster_.simulation.world.run_until([&] { return cluster_.is_seal_decided(take_id_); }, 10s));
  old_image_ = cluster_.stores[0].disk.copy_image();
  cluster_.run_for(80ms);
  ASSERT_EQ(cluster_.wait_for(cluster_.get_client().get_manifest(take_id_))->revision(), 2);
  cluster_.simulation.etcd.lose_all_data();
  EXPECT_TRUE(is_rollback_detected());
}

TEST_F(KeptMarks, RevealTheLossOfASealThatTheMixerHasJustBeenToldOf) {
  ++take_id_.number;
  cluster_.wait_for(cluster_.start_seal(make_description(take_id_, 1)));
  cluster_.simulation.etcd.lose_all_data();
  EXPECT_TRUE(is_rollback_detected());
}

TEST_F(KeptMarks, DelayOnlyTheFirstReadOfARevisionIfTheKeeperIsSilent) {
  cluster_.kill_store(3);
  for (const Duration max_latency : {550ms, 20ms}) {
    const Time start_time = cluster_.simulation.world.get_true_time();
    EXPECT_TRUE(cluster_.wait_for(cluster_.get_client().get_manifest(take_id_)));
    EXPECT_LT(cluster_.simulation.world.get_true_time() - start_time, max_latency);
  }
}

TEST_F(KeptMarksOfSixStores, ReachAThirdKeeperBeforeTheSaveIfTheFirstTwoFail) {
  save_range_without_etcd(20, 30);
  old_image_ = cluster_.stores[0].disk.copy_image();
  for (const size_t index : {3, 4}) cluster_.kill_store(index);
  save_range_without_etcd(30, 40);
  EXPECT_TRUE(is_rollback_detected({5}));
}

TEST_F(KeptMarksOfSixStores, ReachEveryKeeperWithinASecond) {
  save_range_without_etcd(20, 30);
  old_image_ = cluster_.stores[0].disk.copy_image();
  save_range_without_etcd(30, 40);
  cluster_.run_for(1s);
  EXPECT_TRUE(is_rollback_detected({5}));
}

TEST_F(KeptMarksOfSixStores, ReachEveryKeeperBeforeTheSave) {
  save_range_without_etcd(20, 30);
  old_image_ = cluster_.stores[0].disk.copy_image();
  save_range_without_etcd(30, 40);
  EXPECT_TRUE(is_rollback_detected({5}));
}

TEST_F(KeptMarksOfSixStores, AreSyncedByTheSlowestKeeperBeforeADeletionSucceeds) {
  cluster_.stores[5].disk.set_sync_delay(150ms);
  ASSERT_TRUE(cluster_.wait_for(cluster_.get_client().delete_take(take_id_)));
  cluster_.simulation.etcd.lose_all_data();
  EXPECT_TRUE(is_rollback_detected({5}));
}

TEST_F(KeptMarksOfSixStores, DelayOnlyTheFirstSaveIfOneKeeperIsSilent) {
  cluster_.kill_store(5);
  cluster_.append_range(take_id_, 20, 30);
  EXPECT_TRUE(cluster_.wait_until_saved(800ms));
  cluster_.append_range(take_id_, 30, 40);
  EXPECT_TRUE(cluster_.wait_until_saved(350ms));
}

TEST(KeptMarksOfManyStores, AreShownToAnUnrelatedStoreBeforeItsComparisonCanEnd) {
  StoreCluster cluster(4);
  ASSERT_TRUE(cluster.wait_until_settled());
  ASSERT_TRUE(cluster.wait_for(cluster.get_client().drain_store("store-3")));
  ASSERT_TRUE(cluster.wait_until_settled());
  // These stores only lengthen the interval between store 3's polls of store 0.
  pb::PlacementMap map = *cluster.get_map();
  map.set_version(map.version() + 1);
  while (map.stores_size() < 200) {
    pb::PlacedStore& store = *map.add_stores();
    store.set_node_id("spare-" + std::to_string(map.stores_size()));
    store.set_address(make_store_address(store.node_id(), "store-1"));
    store.set_weight(1);
    store.set_joining_version(map.version());
  }
  ASSERT_TRUE(cluster.simulation.etcd.get_key_space().commit(
      {.puts = {{kPlacementKey, map.SerializeAsString()}}}));
  pb::StoreMarks marks;
  pb::StoreMarks::Entry& entry = *marks.add_entries();
  entry.set_node_id("store-2");
  entry.mutable_mark()->set_incarnation(1);
  entry.mutable_mark()->set_write_number(1);
  entry.mutable_mark()->set_rebuild_version(map.version());
  cluster.kill_store(2);
  ASSERT_TRUE(cluster.wait_for(cluster.call_store<pb::Empty>(3, marks, 1s)));
  cluster.run_for(2s);
  cluster.start_store(2);
  cluster.run_for(4500ms);
  EXPECT_EQ(
      cluster
          .wait_for(cluster.call_store<pb::PollChangesResponse>(2, pb::PollChangesRequest(), 1s))
          ->trust(),
      pb::TRUST_DAMAGED);
}

TEST_F(KeptMarks, DoNotOutliveTheRebuildOfTheirDisk) {
  ASSERT_TRUE(cluster_.upload_range(take_id_, 20, 40));
  network_.heal_partition(partition_);
  cluster_.stores[0].disk.wipe_contents();
  for (const size_t index : {0, 2}) cluster_.start_store(index);
  ASSERT_TRUE(cluster_.wait_until_settled(30s));
  cluster_.kill_store(1);
  cluster_.start_store(0);
  cluster_.run_for(2min);
  EXPECT_TRUE(cluster_.verify_take(take_id_));
  cluster_.start_store(1);
  cluster_.run_for(30s);
  EXPECT_EQ(cluster_.stores[3].disk.copy_image().at(std::string(kKeptMarksKey)).bytes, "");
}

}  // namespace
}  // namespace cuckoo::store
