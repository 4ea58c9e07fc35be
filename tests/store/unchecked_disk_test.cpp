// Restarts of every store while none reaches etcd, whose reports alone can reveal older disks.

#include "tests/known_issue.h"
#include "tests/store/store_cluster.h"

namespace cuckoo::store {
namespace {

constexpr size_t kStoreCount = 3;

/// The stores have erased user-2 since `old_images_`, and are then cut off from etcd.
class RestartWithoutEtcd : public testing::Test {
 protected:
  RestartWithoutEtcd() {
    cluster_.run_for(2s);
    for (StoreCluster::Store& store : cluster_.stores)
      old_images_.push_back(store.disk.copy_image());
    EXPECT_TRUE(cluster_.wait_for(cluster_.get_client().erase_user("user-2")));
    cluster_.run_for(10s);
    for (const StoreCluster::Store& store : cluster_.stores) {
      partitions_.push_back(
          cluster_.simulation.network.add_partition({store.id}, {"etcd-0", "etcd-1", "etcd-2"}));
    }
  }

  /// The first `rollback_count` stores start on `old_images_`.
  void restart_stores(size_t rollback_count) {
    for (size_t index = 0; index < kStoreCount; ++index) cluster_.kill_store(index);
    for (size_t index = 0; index < kStoreCount; ++index) {
      if (index < rollback_count) cluster_.stores[index].disk.restore_image(old_images_[index]);
      cluster_.start_store(index);
    }
    cluster_.run_for(15s);
  }

  /// One at a time, so that a store that has read its report has peers that have not.
  void reconnect_stores() {
    for (const auto partition : partitions_) {
      cluster_.simulation.network.heal_partition(partition);
      cluster_.run_for(15s);
    }
  }

  double count_unchecked_stores() {
    double store_count = 0;
    for (size_t index = 0; index < kStoreCount; ++index)
      store_count += cluster_.sum_metric(index, "cuckoo_store_unchecked");
    return store_count;
  }

  auto read_stem(MemberId member_id) {
    return cluster_.wait_for(cluster_.get_client().read_stem(take_id_, member_id, {}));
  }

  void expect_reads_to_wait() {
    EXPECT_TRUE(read_stem(2).has_error(ErrorCode::kUnavailable));
    EXPECT_GT(cluster_.sum_metric(0, "cuckoo_store_waiting_groups"), 0);
  }

  void expect_current_answers() {
    EXPECT_TRUE(cluster_.wait_until_settled());
    EXPECT_EQ(count_unchecked_stores(), 0);
    EXPECT_TRUE(read_stem(1));
    EXPECT_FALSE(read_stem(2));
  }

  StoreCluster cluster_;
  const TakeId take_id_ = cluster_.record_takes(1)[0];
  std::vector<harness::SimulatedDisk::Image> old_images_;
  std::vector<simulator::Network::PartitionId> partitions_;
};

TEST_F(RestartWithoutEtcd, RollbackOfEveryDiskIsSignaledAndStopsReadsOnceEtcdReturns) {
  restart_stores(kStoreCount);
  EXPECT_EQ(count_unchecked_stores(), kStoreCount);
  reconnect_stores();
  expect_reads_to_wait();
}

TEST_F(RestartWithoutEtcd, RollbackOfEveryDiskUndoesNoErasure) {
  restart_stores(kStoreCount);
  EXPECT_KNOWN_ISSUE("WRONG-184", EXPECT_FALSE(read_stem(2)));
}

TEST_F(RestartWithoutEtcd, FurtherRestartsHideNoRollback) {
  restart_stores(kStoreCount);
  restart_stores(0);
  restart_stores(0);
  reconnect_stores();
  expect_reads_to_wait();
  restart_stores(0);
  expect_reads_to_wait();
  restart_stores(kStoreCount);
  expect_reads_to_wait();
}

TEST_F(RestartWithoutEtcd, AcceptedLossEndsTheWait) {
  restart_stores(kStoreCount);
  reconnect_stores();
  cluster_.options.accepts_data_loss = true;
  restart_stores(0);
  EXPECT_TRUE(cluster_.wait_until_settled());
  EXPECT_TRUE(cluster_.verify_take(take_id_));
}

TEST_F(RestartWithoutEtcd, IntactDisksNeedNoOperator) {
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    restart_stores(0);
    EXPECT_TRUE(read_stem(1));
  }
  reconnect_stores();
  expect_current_answers();
  cluster_.simulation.etcd.kill_all_members();
  restart_stores(0);
  cluster_.simulation.etcd.restart_all_members();
  cluster_.run_for(15s);
  expect_current_answers();
}

TEST_F(RestartWithoutEtcd, OneOlderDiskNeedsNoOperator) {
  restart_stores(1);
  reconnect_stores();
  expect_current_answers();
}

TEST_F(RestartWithoutEtcd, RollbacksBesideVerifiedPeersNeedNeitherAnAlertNorAnOperator) {
  for (size_t index = 0; index < kStoreCount; ++index) {
    cluster_.kill_store(index);
    cluster_.stores[index].disk.restore_image(old_images_[index]);
    cluster_.start_store(index);
    cluster_.run_for(15s);
    EXPECT_EQ(count_unchecked_stores(), 0);
  }
  reconnect_stores();
  expect_current_answers();
}

}  // namespace
}  // namespace cuckoo::store
