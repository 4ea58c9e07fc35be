// A store outside a group reveals a rollback of which neither etcd nor a writer has a mark.

#include <gtest/gtest-spi.h>

#include "store/replica/take_table.h"
#include "tests/store/store_cluster.h"

namespace cuckoo::store {
namespace {

/// The take is on stores 0 to 2. Store 2 is down, and store 0 reaches neither store 3 nor etcd.
class KeptMarks : public testing::Test {
 protected:
  KeptMarks() {
    EXPECT_TRUE(cluster_.wait_until_settled());
    const MapPointer map = cluster_.get_map();
    while (std::ranges::count(get_replicas(get_group(*map, take_id_.room_id)),
                              *find_store(*map, "store-3")) != 0)
      take_id_ = cluster_.draw_take_id();
    cluster_.append_range(take_id_, 0, 20);
    EXPECT_TRUE(cluster_.wait_until_saved());
    cluster_.wait_for(cluster_.start_seal(make_description(take_id_, 40)));
    cluster_.run_for(1s);
    cluster_.kill_store(2);
    partition_ =
        network_.add_partition({"store-0"}, {"store-3", "mixer-1", "etcd-0", "etcd-1", "etcd-2"});
    cluster_.run_for(1s);
    old_image_ = cluster_.stores[0].disk.copy_image();
  }

  /// Restarts every store but store 1, which has the only other copy.
  bool is_rollback_detected(bool is_keeper_down = false) {
    for (const size_t index : {0, 1, 3}) cluster_.kill_store(index);
    network_.add_partition({"mixer-0", "client"}, {"store-0", "etcd-0", "etcd-1", "etcd-2"});
    cluster_.run_for(6s);
    network_.heal_partition(partition_);
    cluster_.stores[0].disk.restore_image(old_image_);
    for (const size_t index : {0, 2, 3}) cluster_.start_store(index);
    if (is_keeper_down) cluster_.kill_store(3);
    simulator::Node node(cluster_.simulation, "client-1");
    const std::unique_ptr<StoreClient> client = create_store_client(node.get_environment());
    cluster_.run_for(6min);
    const Result<pb::Manifest> manifest = cluster_.wait_for(client->get_manifest(take_id_));
    node.process.kill();
    return manifest.has_error(ErrorCode::kUnavailable);
  }

  StoreCluster cluster_{4};
  simulator::Network& network_ = cluster_.simulation.network;
  TakeId take_id_ = cluster_.draw_take_id();
  simulator::Network::PartitionId partition_{};
  harness::SimulatedDisk::Image old_image_;
};

TEST_F(KeptMarks, RevealTheLossOfAChunkThatWasSavedWithoutEtcd) {
  network_.add_partition({"mixer-0"}, {"etcd-0", "etcd-1", "etcd-2"});
  cluster_.append_range(take_id_, 20, 40);
  ASSERT_TRUE(cluster_.wait_until_saved(1s));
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
  const bool is_detected = is_rollback_detected(true);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_detected) << "WRONG-1", "WRONG-1");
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
