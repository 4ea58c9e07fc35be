// A restarted store counts as empty until two verified peers, or its report in etcd, confirm its
// disk. See models/disk_check.pml.

#include "tests/store/store_cluster.h"

namespace cuckoo::store {
namespace {

constexpr size_t kStoreCount = 3;

/// The stores have erased user-2 since `old_images_` and `etcd_backup_`.
class UncheckedDisk : public testing::Test {
 protected:
  UncheckedDisk() {
    cluster_.run_for(2s);
    copy_disks();
    etcd_backup_ = cluster_.simulation.etcd.get_key_space();
    EXPECT_TRUE(cluster_.wait_for(cluster_.get_client().erase_user("user-2")));
    cluster_.run_for(10s);
  }

  void copy_disks() {
    old_images_.clear();
    for (StoreCluster::Store& store : cluster_.stores)
      old_images_.push_back(store.disk.copy_image());
  }

  void cut_stores_from_etcd() {
    for (const StoreCluster::Store& store : cluster_.stores) {
      partitions_.push_back(
          cluster_.simulation.network.add_partition({store.id}, {"etcd-0", "etcd-1", "etcd-2"}));
    }
  }

  void kill_stores() {
    for (size_t index = 0; index < kStoreCount; ++index) cluster_.kill_store(index);
  }

  /// The first `rollback_count` stores start on `old_images_`. No read meanwhile may be wrong.
  void restart_stores(size_t rollback_count) {
    kill_stores();
    for (size_t index = 0; index < kStoreCount; ++index) {
      if (index < rollback_count) cluster_.stores[index].disk.restore_image(old_images_[index]);
      cluster_.start_store(index);
    }
    expect_no_erased_user();
  }

  /// One at a time, so that a store that has read its report has peers that have not.
  void reconnect_stores() {
    for (const auto partition : std::exchange(partitions_, {})) {
      cluster_.simulation.network.heal_partition(partition);
      expect_no_erased_user();
    }
  }

  void expect_no_erased_user() {
    std::vector<Future<Result<pb::StemPage>>> reads;
    for (; reads.size() < 300; cluster_.run_for(reads.size() < 100 ? 10ms : 70ms))
      reads.push_back(cluster_.get_client().read_stem(take_id_, 2, {}));
    for (const auto& read : reads) ASSERT_FALSE(cluster_.wait_for(read));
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
    EXPECT_TRUE(read_stem(1));
    EXPECT_TRUE(read_stem(2).has_error(ErrorCode::kNotFound));
  }

  StoreCluster cluster_;
  const TakeId take_id_ = cluster_.record_takes(1)[0];
  std::vector<harness::SimulatedDisk::Image> old_images_;
  simulator::KeySpace etcd_backup_;
  std::vector<simulator::Network::PartitionId> partitions_;
};

TEST_F(UncheckedDisk, RollbackOfEveryDiskGivesNoAnswerBesideEtcd) {
  restart_stores(kStoreCount);
  expect_reads_to_wait();
}

TEST_F(UncheckedDisk, RollbackOfEveryDiskGivesNoAnswerWithoutEtcd) {
  cut_stores_from_etcd();
  restart_stores(kStoreCount);
  expect_reads_to_wait();
  reconnect_stores();
  expect_reads_to_wait();
}

TEST_F(UncheckedDisk, FurtherRestartsHideNoRollback) {
  cut_stores_from_etcd();
  restart_stores(kStoreCount);
  restart_stores(0);
  restart_stores(0);
  reconnect_stores();
  restart_stores(0);
  restart_stores(kStoreCount);
  expect_reads_to_wait();
}

TEST_F(UncheckedDisk, WipedStoresCopyNothingFromOlderDisks) {
  cut_stores_from_etcd();
  restart_stores(kStoreCount);
  for (const size_t index : {0, 1}) {
    cluster_.simulation.network.heal_partition(partitions_[index]);
    cluster_.stores[index].disk.wipe_contents();
    cluster_.start_store(index);
    expect_no_erased_user();
  }
  cluster_.simulation.network.heal_partition(partitions_[2]);
  expect_no_erased_user();
  expect_reads_to_wait();
}

TEST_F(UncheckedDisk, RecoveryOfAnIntactEtcdHidesNoRollback) {
  kill_stores();
  ASSERT_FALSE(
      cluster_.recover_cluster({.store_ids = {"store-0"}, .is_forced = true, .timeout = 1s}));
  restart_stores(kStoreCount);
  ASSERT_TRUE(cluster_.recover_cluster());
  expect_no_erased_user();
  expect_reads_to_wait();
}

TEST_F(UncheckedDisk, RecoveryOfARestoredEtcdHidesNoRollback) {
  cluster_.simulation.etcd.kill_all_members();
  cluster_.simulation.etcd.get_key_space() = etcd_backup_;
  cluster_.simulation.etcd.restart_all_members();
  cluster_.run_for(5s);
  restart_stores(kStoreCount);
  ASSERT_TRUE(cluster_.recover_cluster());
  expect_no_erased_user();
  expect_reads_to_wait();
}

TEST_F(UncheckedDisk, RecoveryOfALostEtcdHidesNoRollback) {
  kill_stores();
  cluster_.simulation.etcd.lose_all_data();
  restart_stores(kStoreCount);
  ASSERT_TRUE(cluster_.recover_cluster());
  expect_no_erased_user();
  // Their own reports since then confirm nothing either.
  restart_stores(0);
  expect_reads_to_wait();
}

TEST_F(UncheckedDisk, IntactDisksBesideALostEtcdNeedTheLossIds) {
  kill_stores();
  cluster_.simulation.etcd.lose_all_data();
  cluster_.options.accepts_data_loss = true;
  restart_stores(0);
  ASSERT_TRUE(cluster_.recover_cluster());
  cluster_.run_for(10s);
  expect_reads_to_wait();
  EXPECT_EQ(cluster_.accept_losses(), kStoreCount);
  expect_current_answers();
}

TEST_F(UncheckedDisk, StoresThatOutlastARecoveryNeedNoOperatorAtTheirNextRestart) {
  ASSERT_TRUE(cluster_.recover_cluster({.is_forced = true}));
  cluster_.run_for(5s);
  restart_stores(0);
  expect_current_answers();
}

TEST_F(UncheckedDisk, FileInABackupAcceptsNoSecondLoss) {
  for (const bool has_loss_id : {false, true}) {
    std::vector<StoreOptions> files(kStoreCount, {.accepts_data_loss = true});
    const auto start_on_backups = [&] {
      kill_stores();
      for (size_t index = 0; index < kStoreCount; ++index) {
        cluster_.stores[index].disk.restore_image(old_images_[index]);
        cluster_.options = files[index];
        cluster_.start_store(index);
      }
      cluster_.run_for(15s);
    };
    for (size_t index = 0; has_loss_id && index < kStoreCount; ++index)
      files[index].accepted_loss_id = cluster_.stores[index].service->get_loss_id();
    start_on_backups();
    ASSERT_TRUE(read_stem(2));
    ASSERT_TRUE(cluster_.wait_for(cluster_.get_client().erase_user("user-2")));
    cluster_.run_for(3s);
    start_on_backups();
    expect_reads_to_wait();
  }
}

TEST_F(UncheckedDisk, VerifiedPeerRevealsRollbacksThatTheReportsMiss) {
  cut_stores_from_etcd();
  cluster_.run_for(2s);
  copy_disks();
  cluster_.run_for(2s);
  ASSERT_TRUE(cluster_.wait_for(cluster_.get_client().delete_take(take_id_)));
  for (const size_t index : {0, 1}) cluster_.kill_store(index);
  for (const size_t index : {0, 1}) {
    cluster_.simulation.network.heal_partition(partitions_[index]);
    cluster_.stores[index].disk.restore_image(old_images_[index]);
    cluster_.start_store(index);
  }
  cluster_.run_for(15s);
  EXPECT_TRUE(read_stem(1).has_error(ErrorCode::kUnavailable));
}

TEST_F(UncheckedDisk, IntactDisksNeedOnlyEtcd) {
  cut_stores_from_etcd();
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    restart_stores(0);
    expect_reads_to_wait();
    EXPECT_EQ(cluster_.accept_losses(), 0);
  }
  reconnect_stores();
  expect_current_answers();
}

TEST_F(UncheckedDisk, OneOlderDiskBesideRestartedPeersNeedsAnAcceptedLoss) {
  restart_stores(1);
  expect_reads_to_wait();
  EXPECT_EQ(cluster_.accept_losses(), 1);
  expect_current_answers();
}

TEST_F(UncheckedDisk, RollbacksBesideVerifiedPeersNeedNeitherEtcdNorAnOperator) {
  cut_stores_from_etcd();
  for (size_t index = 0; index < kStoreCount; ++index) {
    cluster_.kill_store(index);
    cluster_.stores[index].disk.restore_image(old_images_[index]);
    cluster_.start_store(index);
    cluster_.run_for(15s);
    EXPECT_TRUE(cluster_.stores[index].service->is_ready());
  }
  reconnect_stores();
  expect_current_answers();
}

}  // namespace
}  // namespace cuckoo::store
