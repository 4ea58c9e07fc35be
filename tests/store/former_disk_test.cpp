// A disk that was away during an accepted loss can return with takes that no erasure has found. So
// erasures are incomplete until an operator retires such disks.

#include "store/replica/take_table.h"
#include "tests/store/remaining_copies.h"
#include "tests/store/store_cluster.h"

namespace cuckoo::store {
namespace {

using DiskImages = std::vector<harness::SimulatedDisk::Image>;

/// Also erases user-2.
bool is_erasure_complete(StoreCluster& cluster) {
  const Result<UserErasure> erasure = cluster.wait_for(cluster.get_client().erase_user("user-2"));
  EXPECT_TRUE(erasure);
  return erasure && !has_copy(erasure, CopyLocation::kFormerDisk);
}

bool has_second_user(StoreCluster& cluster, TakeId take_id) {
  return static_cast<bool>(cluster.wait_for(cluster.get_client().read_stem(take_id, 2, {})));
}

/// Stops the stores from `first_index` on.
DiskImages remove_disks(StoreCluster& cluster, size_t first_index = 0) {
  DiskImages images;
  for (size_t index = first_index; index < cluster.stores.size(); ++index) {
    cluster.kill_store(index);
    images.push_back(cluster.stores[index].disk.copy_image());
    cluster.stores[index].disk.wipe_contents();
  }
  return images;
}

void accept_loss(StoreCluster& cluster, size_t first_index = 0) {
  for (size_t index = first_index; index < cluster.stores.size(); ++index)
    cluster.start_store(index);
  for (size_t index = first_index; index < cluster.stores.size(); ++index)
    cluster.accept_loss(index);
  cluster.run_for(15s);
}

void start_on_disks(StoreCluster& cluster, const DiskImages& images) {
  remove_disks(cluster);
  for (size_t index = 0; index < images.size(); ++index) {
    cluster.stores[index].disk.restore_image(images[index]);
    cluster.start_store(index);
  }
  cluster.run_for(15s);
}

void retire_former_disks(StoreCluster& cluster) {
  cluster.options.retires_former_disks = true;
  cluster.start_store(0);
  cluster.options.retires_former_disks = false;
  cluster.run_for(10s);
}

void delete_reports(StoreCluster& cluster) {
  for (const StoreCluster::Store& store : cluster.stores) {
    ASSERT_TRUE(cluster.simulation.etcd.get_key_space().commit(
        {.deletes = {kStoreReportPrefix + store.id}}));
  }
}

/// Leaves only those fields of each report that release 3f11dee7 has too.
void downgrade_reports(StoreCluster& cluster) {
  simulator::KeySpace& key_space = cluster.simulation.etcd.get_key_space();
  for (const StoreCluster::Store& store : cluster.stores) {
    const std::string key = kStoreReportPrefix + store.id;
    pb::StoreReport report;
    ASSERT_TRUE(report.ParseFromString(key_space.get_entry(key).value));
    report.clear_disk_version();
    report.clear_process_number();
    report.clear_accepted_losses();
    ASSERT_TRUE(key_space.commit({.puts = {{key, report.SerializeAsString()}}}));
  }
}

/// Leaves only those fields of the identity that release 3f11dee7 has too.
void downgrade_identity(harness::SimulatedDisk::Image& image) {
  std::string& bytes = image.at(std::string(kIdentityKey)).bytes;
  pb::DiskIdentity identity;
  ASSERT_TRUE(identity.ParseFromString(bytes));
  pb::DiskIdentity earlier_identity;
  earlier_identity.set_disk_id(identity.disk_id());
  earlier_identity.set_generation(identity.generation());
  earlier_identity.set_node_id(identity.node_id());
  bytes = earlier_identity.SerializeAsString();
}

TEST(FormerDisk, OfAReplicaThatWasDownDuringTheLossKeepsErasuresIncomplete) {
  StoreCluster cluster(4);
  ASSERT_TRUE(cluster.wait_until_settled());
  const MapPointer map = cluster.get_map();
  TakeId take_id = cluster.draw_take_id();
  while (std::ranges::count(get_replicas(get_group(*map, take_id.room_id)),
                            find_store(*map, "store-0")) == 0)
    take_id = cluster.draw_take_id();
  cluster.append_range(take_id, 0, 20);
  ASSERT_TRUE(cluster.wait_until_saved());
  cluster.wait_for(cluster.start_seal(make_description(take_id, 20)));
  cluster.run_for(2s);
  cluster.kill_store(0);
  cluster.run_for(1min);
  ASSERT_TRUE(cluster.wait_until_settled());
  remove_disks(cluster, 1);
  accept_loss(cluster, 1);
  EXPECT_FALSE(is_erasure_complete(cluster));

  cluster.start_store(0);
  cluster.run_for(1min);
  ASSERT_TRUE(cluster.wait_for(cluster.get_client().read_stem(take_id, 1, {})));
  EXPECT_FALSE(has_second_user(cluster, take_id));
  retire_former_disks(cluster);
  EXPECT_TRUE(is_erasure_complete(cluster));
  EXPECT_FALSE(has_second_user(cluster, take_id));
}

TEST(FormerDisk, OfEveryReplicaKeepsErasuresIncomplete) {
  StoreCluster cluster;
  const TakeId take_id = cluster.record_takes(1)[0];
  cluster.run_for(2s);
  const DiskImages images = remove_disks(cluster);
  accept_loss(cluster);
  EXPECT_FALSE(is_erasure_complete(cluster));

  cluster.simulation.etcd.kill_all_members();
  start_on_disks(cluster, images);
  EXPECT_FALSE(has_second_user(cluster, take_id));
}

TEST(FormerDisk, OlderDisksOfAnEarlierReleaseGiveNoAnswer) {
  StoreCluster cluster;
  cluster.run_for(2s);
  DiskImages images;
  for (const StoreCluster::Store& store : cluster.stores) {
    images.push_back(store.disk.copy_image());
    downgrade_identity(images.back());
  }
  const TakeId take_id = cluster.record_takes(1)[0];
  cluster.run_for(3s);
  remove_disks(cluster);
  downgrade_reports(cluster);
  start_on_disks(cluster, images);
  EXPECT_TRUE(cluster.read_take(take_id).has_error(ErrorCode::kUnavailable));
}

TEST(FormerDisk, ThatAnEarlierReleaseMayHaveGivenUpKeepsErasuresIncomplete) {
  StoreCluster cluster;
  const TakeId take_id = cluster.record_takes(1)[0];
  cluster.run_for(2s);
  DiskImages former_images = remove_disks(cluster);
  accept_loss(cluster);
  DiskImages images = remove_disks(cluster);
  for (DiskImages* disks : {&former_images, &images})
    std::ranges::for_each(*disks, downgrade_identity);
  downgrade_reports(cluster);
  start_on_disks(cluster, images);
  EXPECT_FALSE(is_erasure_complete(cluster));

  cluster.kill_store(1);
  cluster.stores[1].disk.restore_image(former_images[1]);
  cluster.start_store(1);
  cluster.run_for(1min);
  ASSERT_TRUE(cluster.wait_for(cluster.get_client().read_stem(take_id, 1, {})));
  EXPECT_FALSE(has_second_user(cluster, take_id));
  retire_former_disks(cluster);
  EXPECT_TRUE(is_erasure_complete(cluster));
  EXPECT_FALSE(has_second_user(cluster, take_id));
}

TEST(FormerDisk, RetirementOutlastsRestartsAndCoversNoLaterLoss) {
  StoreCluster cluster;
  start_on_disks(cluster, remove_disks(cluster));
  EXPECT_TRUE(is_erasure_complete(cluster));
  for (int loss_count = 0; loss_count < 2; ++loss_count) {
    remove_disks(cluster, 1);
    accept_loss(cluster, 1);
    start_on_disks(cluster, remove_disks(cluster));
    EXPECT_FALSE(is_erasure_complete(cluster));
    retire_former_disks(cluster);
    start_on_disks(cluster, remove_disks(cluster));
    EXPECT_TRUE(is_erasure_complete(cluster));
  }
}

// A backup of data_dir can have the file, and a store that never became ready has not deleted it.
TEST(FormerDisk, LeftoverRetirementFileDoesNotCoverALossOfTheSameStart) {
  StoreCluster cluster;
  remove_disks(cluster, 1);
  cluster.options = {.accepts_data_loss = true, .retires_former_disks = true};
  for (const size_t index : {1, 2}) cluster.start_store(index);
  cluster.options = {};
  cluster.run_for(15s);
  EXPECT_FALSE(is_erasure_complete(cluster));
  retire_former_disks(cluster);
  EXPECT_TRUE(is_erasure_complete(cluster));
}

TEST(FormerDisk, RetirementFileIsDeletedBeforeALaterLossIsRecorded) {
  StoreCluster cluster;
  remove_disks(cluster, 1);
  bool has_file = true;
  const auto start_first_store = [&] {
    cluster.options = {.retires_former_disks = has_file,
                       .handle_new_loss = [&] { has_file = false; }};
    cluster.start_store(0);
    cluster.options = {};
  };
  start_first_store();
  accept_loss(cluster, 1);
  start_first_store();
  cluster.run_for(10s);
  EXPECT_FALSE(is_erasure_complete(cluster));
}

TEST(FormerDisk, AddedAndReplacedStoresNeedNoRetirement) {
  for (const bool has_retired_loss : {false, true}) {
    StoreCluster cluster;
    cluster.record_takes(3);
    if (has_retired_loss) {
      remove_disks(cluster, 1);
      accept_loss(cluster, 1);
      retire_former_disks(cluster);
    }
    cluster.add_store("rack-3");
    ASSERT_TRUE(cluster.wait_until_settled());
    EXPECT_TRUE(is_erasure_complete(cluster));
    for (size_t index = 0; index < cluster.stores.size(); ++index) {
      cluster.kill_store(index);
      cluster.stores[index].disk.wipe_contents();
      cluster.start_store(index);
      cluster.run_for(15s);
      ASSERT_TRUE(cluster.wait_until_settled());
      EXPECT_TRUE(is_erasure_complete(cluster));
    }
  }
}

TEST(FormerDisk, ThatKnowsOnlyAnEarlierLossStopsNoOtherStore) {
  StoreCluster cluster(4);
  ASSERT_TRUE(cluster.wait_until_settled());
  remove_disks(cluster, 1);
  accept_loss(cluster, 1);
  cluster.kill_store(0);
  cluster.run_for(1min);
  remove_disks(cluster, 1);
  delete_reports(cluster);
  accept_loss(cluster, 1);
  ASSERT_TRUE(cluster.stores[1].service->is_ready());

  cluster.start_store(0);
  cluster.run_for(1min);
  for (const StoreCluster::Store& store : cluster.stores) EXPECT_TRUE(store.service->is_ready());
}

}  // namespace
}  // namespace cuckoo::store
