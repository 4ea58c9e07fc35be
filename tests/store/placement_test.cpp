#include <gtest/gtest-spi.h>

#include "store/replica/take_table.h"
#include "tests/store/store_cluster.h"

namespace cuckoo::store {
namespace {

constexpr uint64_t kBytesUnderReserve = uint64_t{250} << 20;

/// Returns a disk of another cluster, whose map has a later version than `cluster`'s.
harness::SimulatedDisk::Image create_foreign_image(StoreCluster& cluster) {
  StoreCluster foreign(0, 2, {.cluster_id = cluster.options.cluster_id + 1});
  for (const char* host : {"staging-0", "staging-1", "staging-2"}) foreign.add_store(host, host);
  foreign.run_for(3s);
  foreign.record_takes(3);
  foreign.run_for(3min);
  foreign.add_store("staging-3", "staging-3");
  CUCKOO_CHECK(foreign.wait_until_settled());
  CUCKOO_CHECK(foreign.get_map()->version() > cluster.get_map()->version());
  return foreign.stores[0].disk.copy_image();
}

void kill_all_stores(StoreCluster& cluster) {
  for (size_t index = 0; index < cluster.stores.size(); ++index) cluster.kill_store(index);
}

/// Keeps the writers and the client from restoring the map, as if they had restarted.
simulator::Network::PartitionId cut_callers_from_etcd(StoreCluster& cluster) {
  return cluster.simulation.network.add_partition({"mixer-0", "mixer-1", "client"},
                                                  {"etcd-0", "etcd-1", "etcd-2"}, false);
}

Status start_drain(StoreCluster& cluster, size_t index) {
  const StoreCluster::Store& store = cluster.stores.at(index);
  return cluster.wait_for(cluster.get_client().drain_store(store.id, !store.node));
}

uint32_t get_group_count(StoreCluster& cluster, size_t index) {
  const MapPointer map = cluster.get_map();
  const std::optional<StoreIndex> store_index = find_store(*map, cluster.stores.at(index).id);
  return store_index ? count_groups_per_store(*map)[*store_index] : 0;
}

TEST(Placement, DiskOfAnotherClusterIsRefusedAndKeepsItsTakes) {
  for (const bool loses_etcd : {false, true}) {
    StoreCluster cluster;
    const std::vector<TakeId> take_ids = cluster.record_takes(5);
    cluster.add_store("rack-3");
    cluster.stores[3].disk.restore_image(create_foreign_image(cluster));
    const auto expected_copies = cluster.count_copies();
    const auto partition_id = cut_callers_from_etcd(cluster);
    if (loses_etcd) {
      kill_all_stores(cluster);
      cluster.simulation.etcd.lose_all_data();
    }
    cluster.start_store(3);
    cluster.run_for(20s);
    for (size_t index = 0; loses_etcd && index < 3; ++index) cluster.start_store(index);
    cluster.simulation.network.heal_partition(partition_id);
    cluster.run_for(30s);
    EXPECT_TRUE(cluster.verify_takes(take_ids)) << "loses_etcd " << loses_etcd;
    EXPECT_EQ(cluster.get_writer().get_refusal_reason(), "");
    EXPECT_FALSE(cluster.stores[3].service->is_ready());
    EXPECT_EQ(get_group_count(cluster, 3), 0);
    EXPECT_TRUE(cluster.count_copies() == expected_copies);
  }
}

TEST(Placement, DiskOfAnotherClusterFromBeforeClusterIdsIsRefusedAndKeepsItsTakes) {
  StoreCluster cluster;
  harness::SimulatedDisk::Image image = create_foreign_image(cluster);
  std::string& map_bytes = image.at(std::string(kStoredMapKey)).bytes;
  pb::PlacementMap map = *parse_placement_map(map_bytes);
  map.clear_cluster_id();
  map.clear_branches();
  map_bytes = map.SerializeAsString();
  cluster.add_store("rack-3");
  cluster.stores[3].disk.restore_image(image);
  const auto expected_copies = cluster.count_copies();
  cluster.start_store(3);
  cluster.run_for(1min);
  EXPECT_FALSE(cluster.stores[3].service->is_ready());
  EXPECT_TRUE(cluster.count_copies() == expected_copies);
}

TEST(Placement, DiskOfAnotherClusterWithTheSameAddressesIsRefused) {
  StoreCluster cluster;
  StoreCluster foreign(3, 2, {.cluster_id = cluster.options.cluster_id + 1});
  const TakeId foreign_take_id = foreign.record_takes(1)[0];
  foreign.run_for(1s);
  cluster.kill_store(0);
  cluster.stores[0].disk.restore_image(foreign.stores[0].disk.copy_image());
  for (int start_count = 0; start_count < 2; ++start_count) {
    cluster.start_store(0);
    cluster.run_for(30s);
    EXPECT_FALSE(cluster.stores[0].service->is_ready());
    EXPECT_TRUE(cluster.read_take(foreign_take_id).has_error(ErrorCode::kNotFound));
  }
}

TEST(Placement, DiskOfAnotherClusterUnderAStoresIdYieldsAfterALossOfEtcd) {
  for (const bool is_foreign_first : {false, true}) {
    StoreCluster cluster(4);
    const std::vector<TakeId> take_ids = cluster.record_takes(10);
    const harness::SimulatedDisk::Image image = create_foreign_image(cluster);
    kill_all_stores(cluster);
    const auto partition_id = cluster.simulation.network.add_partition(
        {"mixer-0", "mixer-1", "client"},
        {"etcd-0", "etcd-1", "etcd-2", "store-0", "store-1", "store-2", "store-3"});
    cluster.simulation.etcd.lose_all_data();
    cluster.stores[0].disk.restore_image(image);
    cluster.options.lost_timeout = 20s;
    for (size_t offset = 0; offset < 4; ++offset) {
      cluster.start_store(is_foreign_first ? offset : 3 - offset);
      cluster.run_for(8s);
    }
    cluster.run_for(1min);
    EXPECT_FALSE(cluster.stores[0].service->is_ready());
    cluster.stores[0].disk.wipe_contents();
    cluster.start_store(0);
    cluster.run_for(10s);
    EXPECT_FALSE(cluster.get_map()->is_unconfirmed());
    cluster.simulation.network.heal_partition(partition_id);
    cluster.run_for(10s);
    EXPECT_TRUE(cluster.verify_takes(take_ids));
  }
}

TEST(Placement, OldMapOfARestoredDiskDoesNotOutrankTheCurrentOne) {
  StoreCluster cluster;
  const std::vector<TakeId> take_ids = cluster.record_takes(5);
  const harness::SimulatedDisk::Image backup = cluster.stores[0].disk.copy_image();
  for (const size_t index : {1, 2}) {
    cluster.add_store(cluster.stores[index].rack);
    ASSERT_TRUE(cluster.wait_until_settled());
    ASSERT_TRUE(start_drain(cluster, index));
    ASSERT_TRUE(cluster.wait_until_settled());
    cluster.kill_store(index);
  }
  kill_all_stores(cluster);
  const auto partition_id = cut_callers_from_etcd(cluster);
  cluster.simulation.etcd.lose_all_data();
  cluster.stores[0].disk.restore_image(backup);
  cluster.start_store(0);
  cluster.run_for(30s);
  cluster.start_store(3);
  cluster.start_store(4);
  cluster.simulation.network.heal_partition(partition_id);
  cluster.run_for(30s);
  EXPECT_TRUE(cluster.verify_takes(take_ids));
  EXPECT_EQ(cluster.get_writer().get_refusal_reason(), "");
}

/// Loses etcd and every node's map, and starts the first three stores from backups that predate the
/// other two. Returns whether a take on both of those is ever reported as unknown.
bool is_take_unknown_after_restore(Duration intact_store_delay) {
  StoreCluster cluster;
  std::vector<harness::SimulatedDisk::Image> backups;
  backups.reserve(cluster.stores.size());
  for (const StoreCluster::Store& store : cluster.stores)
    backups.push_back(store.disk.copy_image());
  for (const char* rack : {"rack-3", "rack-4"}) cluster.add_store(rack);
  EXPECT_TRUE(cluster.wait_until_settled());
  const std::vector<TakeId> take_ids = cluster.record_takes(30);
  const MapPointer map = cluster.get_map();
  const auto take_id = std::ranges::find_if(take_ids, [&](TakeId id) {
    return std::ranges::count_if(get_replicas(get_group(*map, id.room_id)),
                                 [](StoreIndex index) { return index >= 3; }) == 2;
  });
  CUCKOO_CHECK(take_id != take_ids.end());
  cluster.run_for(2s);
  kill_all_stores(cluster);
  cut_callers_from_etcd(cluster);
  cluster.simulation.etcd.lose_all_data();
  simulator::Node node(cluster.simulation, "client-1");
  const std::unique_ptr<StoreClient> client = create_store_client(node.get_environment());
  for (size_t index = 0; index < backups.size(); ++index) {
    cluster.stores[index].disk.restore_image(backups[index]);
    cluster.start_store(index);
  }
  std::vector<Future<Result<pb::Manifest>>> reads;
  for (Duration elapsed{}; elapsed < 30s; elapsed += 250ms) {
    if (elapsed == intact_store_delay) {
      for (const size_t index : {3, 4}) cluster.start_store(index);
    }
    reads.push_back(client->get_manifest(*take_id));
    cluster.run_for(250ms);
  }
  const bool is_unknown = std::ranges::any_of(reads, [&](const auto& read) {
    return cluster.wait_for(read).has_error(ErrorCode::kNotFound);
  });
  EXPECT_TRUE(cluster.wait_for(client->get_manifest(*take_id)));
  node.process.kill();
  return is_unknown;
}

TEST(Placement, RestoredBackupsHideNoTakeOfStoresThatStartWithThem) {
  EXPECT_FALSE(is_take_unknown_after_restore(0s));
  EXPECT_FALSE(is_take_unknown_after_restore(3s));
}

TEST(Placement, KnownIssueThreeRestoredBackupsHideTheTakesOfStoresThatStartLater) {
  const bool is_unknown = is_take_unknown_after_restore(10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_unknown) << "WRONG-6", "WRONG-6");
}

/// Returns the takes that are left with two replicas.
std::vector<TakeId> lose_etcd_and_two_stores(StoreCluster& cluster) {
  EXPECT_TRUE(cluster.wait_until_settled());
  std::vector<TakeId> take_ids = cluster.record_takes(30);
  cluster.run_for(1s);
  const MapPointer map = cluster.get_map();
  std::erase_if(take_ids, [&](TakeId take_id) {
    return std::ranges::count_if(get_replicas(get_group(*map, take_id.room_id)),
                                 [](StoreIndex index) { return index >= 4; }) != 1;
  });
  for (const size_t index : {4, 5}) cluster.kill_store(index);
  cluster.simulation.etcd.lose_all_data();
  cluster.run_for(30s);
  return take_ids;
}

TEST(Placement, DeadStoreBecomesAbsentWhileTheLeaderKeepsRestarting) {
  StoreCluster cluster;
  cluster.kill_store(2);
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    cluster.run_for(6s);
    cluster.start_store(0);
  }
  cluster.run_for(1500ms);
  EXPECT_TRUE(is_present(cluster.get_map()->stores(2)));
  cluster.run_for(4500ms);
  EXPECT_FALSE(is_present(cluster.get_map()->stores(2)));
}

TEST(Placement, KnownIssueLeaderRestartWithinADeadStoresLeaseDelaysItsAbsence) {
  StoreCluster cluster;
  cluster.kill_store(2);
  cluster.run_for(3s);
  cluster.start_store(0);
  cluster.run_for(13s);
  const bool is_present_after_timeout = is_present(cluster.get_map()->stores(2));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_present_after_timeout) << "HANG-23", "HANG-23");
  cluster.run_for(4s);
  EXPECT_FALSE(is_present(cluster.get_map()->stores(2)));
}

TEST(Placement, LeaderRestartDoesNotResetTheLostTimeout) {
  StoreCluster cluster;
  const auto is_lost = [&] { return cluster.get_store_state(2) == pb::STORE_STATE_LOST; };
  cluster.kill_store(2);
  cluster.run_for(60s);
  cluster.start_store(0);
  cluster.run_for(cluster.options.lost_timeout - 62s);
  EXPECT_FALSE(is_lost());
  cluster.run_for(8s);
  EXPECT_TRUE(is_lost());
}

TEST(Placement, SilenceOfAnEarlierOutageDoesNotCountTowardsTheLostTimeout) {
  StoreCluster cluster;
  for (int outage_count = 0; outage_count < 2; ++outage_count) {
    cluster.kill_store(2);
    cluster.run_for(cluster.options.lost_timeout - 10s);
    EXPECT_EQ(cluster.get_store_state(2), pb::STORE_STATE_ABSENT);
    cluster.start_store(2);
    cluster.run_for(10s);
  }
}

TEST(Placement, KnownIssueNoGroupMovesAfterALossOfEtcdAndTwoStoresOfOneGroup) {
  StoreCluster cluster(6);
  lose_etcd_and_two_stores(cluster);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_group_count(cluster, 4), 0) << "HANG-39", "HANG-39");
}

TEST(Placement, EmptyStoresCreateNoMapWhileARunningNodeKnowsOne) {
  StoreCluster cluster;
  const std::vector<TakeId> take_ids = cluster.record_takes(5);
  kill_all_stores(cluster);
  cluster.simulation.etcd.lose_all_data();
  for (const char* rack : {"rack-3", "rack-4", "rack-5"}) cluster.add_store(rack);
  cluster.run_for(30s);
  EXPECT_TRUE(cluster.read_take(take_ids[0]).has_error(ErrorCode::kUnavailable));
  EXPECT_FALSE(cluster.wait_for(cluster.get_client().erase_user("user-1")));
  for (size_t index = 0; index < 3; ++index) cluster.start_store(index);
  ASSERT_TRUE(cluster.wait_until_settled());
  EXPECT_TRUE(cluster.verify_takes(take_ids));
}

TEST(Placement, IntactStoresHandTheirTakesToAMapThatEmptyOnesCreated) {
  StoreCluster cluster;
  const std::vector<TakeId> take_ids = cluster.record_takes(5);
  kill_all_stores(cluster);
  const auto partition_id = cut_callers_from_etcd(cluster);
  cluster.simulation.etcd.lose_all_data();
  for (const char* rack : {"rack-3", "rack-4", "rack-5"}) cluster.add_store(rack);
  cluster.run_for(10s);
  ASSERT_TRUE(cluster.get_map());
  cluster.simulation.network.heal_partition(partition_id);
  cluster.run_for(10s);
  // Expected failure without is_cluster_initialized: the take should be unavailable.
  const bool is_not_found = cluster.read_take(take_ids[0]).has_error(ErrorCode::kNotFound);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_not_found) << "WRONG-6", "WRONG-6");
  for (size_t index = 0; index < 3; ++index) cluster.start_store(index);
  ASSERT_TRUE(cluster.wait_until_settled());
  EXPECT_TRUE(cluster.verify_takes(take_ids));
}

TEST(Placement, KnownIssueErasureUnderAMapThatEmptyStoresCreatedIsVoid) {
  StoreCluster cluster;
  const TakeId take_id = cluster.record_takes(1)[0];
  kill_all_stores(cluster);
  const auto partition_id = cut_callers_from_etcd(cluster);
  cluster.simulation.etcd.lose_all_data();
  for (const char* rack : {"rack-3", "rack-4", "rack-5"}) cluster.add_store(rack);
  cluster.run_for(10s);
  cluster.simulation.network.heal_partition(partition_id);
  cluster.run_for(10s);
  ASSERT_TRUE(cluster.wait_for(cluster.get_client().erase_user("user-1")));
  for (size_t index = 0; index < 3; ++index) cluster.start_store(index);
  ASSERT_TRUE(cluster.wait_until_settled());
  const auto frames = cluster.read_take(take_id);
  ASSERT_TRUE(frames);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(frames->size(), 20) << "WRONG-6", "WRONG-6");
}

/// Leaves etcd empty, and three new stores as the only nodes that have reached it.
void start_empty_stores_of_initialized_cluster(StoreCluster& cluster) {
  kill_all_stores(cluster);
  cut_callers_from_etcd(cluster);
  cluster.simulation.etcd.lose_all_data();
  cluster.options.is_cluster_initialized = true;
  for (const char* rack : {"rack-3", "rack-4", "rack-5"}) cluster.add_store(rack);
  cluster.run_for(6min);
}

TEST(Placement, EmptyStoresOfAnInitializedClusterWaitForAnIntactOne) {
  StoreCluster cluster;
  const std::vector<TakeId> take_ids = cluster.record_takes(5);
  start_empty_stores_of_initialized_cluster(cluster);
  EXPECT_FALSE(cluster.get_map());
  for (size_t index = 0; index < 3; ++index) cluster.start_store(index);
  cluster.run_for(1min);
  EXPECT_TRUE(cluster.verify_takes(take_ids));
  EXPECT_GT(get_group_count(cluster, 3), 0);
}

TEST(Placement, OperatorCanStartAnInitializedClusterAfreshAfterALossOfEtcd) {
  StoreCluster cluster;
  start_empty_stores_of_initialized_cluster(cluster);
  cluster.options.accepts_data_loss = true;
  for (size_t index = 3; index < 6; ++index) cluster.start_store(index);
  cluster.run_for(10s);
  for (size_t index = 3; index < 6; ++index) EXPECT_TRUE(cluster.stores[index].service->is_ready());
}

/// Loses etcd, lets the stores form a new cluster on empty disks, and restarts them on their own.
void miss_mounts_after_loss_of_etcd(StoreCluster& cluster) {
  kill_all_stores(cluster);
  const auto partition_id = cut_callers_from_etcd(cluster);
  cluster.simulation.etcd.lose_all_data();
  std::vector<harness::SimulatedDisk::Image> images;
  for (size_t index = 0; index < 3; ++index) {
    images.push_back(cluster.stores[index].disk.copy_image());
    cluster.stores[index].disk.wipe_contents();
    cluster.start_store(index);
  }
  cluster.run_for(15s);
  ASSERT_TRUE(cluster.get_map());
  cluster.simulation.network.heal_partition(partition_id);
  kill_all_stores(cluster);
  for (size_t index = 0; index < 3; ++index) {
    // The report of the other disk would show that this one is older.
    ASSERT_TRUE(cluster.simulation.etcd.get_key_space().commit(
        {.deletes = {kStoreReportPrefix + cluster.stores[index].id}}));
    cluster.stores[index].disk.restore_image(images[index]);
    cluster.start_store(index);
  }
}

TEST(Placement, StoresThatOnceMissedTheirMountsAcceptTheirDisksAfterASecretRotation) {
  StoreCluster cluster;
  const std::vector<TakeId> take_ids = cluster.record_takes(5);
  ++cluster.options.cluster_id;
  for (size_t index = 0; index < 3; ++index) cluster.start_store(index);
  ASSERT_TRUE(cluster.wait_until_settled());
  ASSERT_NO_FATAL_FAILURE(miss_mounts_after_loss_of_etcd(cluster));
  ASSERT_TRUE(cluster.wait_until_settled());
  EXPECT_TRUE(cluster.verify_takes(take_ids));
}

TEST(Placement, DisksThatMissedARotationJoinANewMapWhileTheirSecretIsAccepted) {
  StoreCluster cluster;
  const std::vector<TakeId> take_ids = cluster.record_takes(5);
  const uint64_t old_id = cluster.options.cluster_id++;
  cluster.options.secret_cluster_ids = {old_id, cluster.options.cluster_id};
  ASSERT_NO_FATAL_FAILURE(miss_mounts_after_loss_of_etcd(cluster));
  ASSERT_TRUE(cluster.wait_until_settled());
  EXPECT_TRUE(cluster.verify_takes(take_ids));
}

TEST(Placement, KnownIssueDisksThatMissedASecretRotationNeedAnOperatorInANewMap) {
  StoreCluster cluster;
  const std::vector<TakeId> take_ids = cluster.record_takes(5);
  ++cluster.options.cluster_id;
  ASSERT_NO_FATAL_FAILURE(miss_mounts_after_loss_of_etcd(cluster));
  cluster.run_for(30s);
  const bool is_readable = static_cast<bool>(cluster.read_take(take_ids[0]));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_readable) << "WRONG-6", "WRONG-6");
  cluster.options.accepts_data_loss = true;
  for (size_t index = 0; index < 3; ++index) cluster.start_store(index);
  ASSERT_TRUE(cluster.wait_until_settled());
  EXPECT_TRUE(cluster.verify_takes(take_ids));
}

TEST(Placement, KnownIssueDisksWithoutClusterIdsNeedAnOperatorInANewMap) {
  // As in f00763d, neither the stored map nor the disk's identity has a cluster id.
  StoreCluster cluster(3, 1, {.cluster_id = 0});
  const std::vector<TakeId> take_ids = cluster.record_takes(5);
  ASSERT_EQ(cluster.get_map()->cluster_id(), 0);
  cluster.options.cluster_id = 1;
  ASSERT_NO_FATAL_FAILURE(miss_mounts_after_loss_of_etcd(cluster));
  cluster.run_for(6min);
  const bool is_readable = static_cast<bool>(cluster.read_take(take_ids[0]));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_readable) << "WRONG-6", "WRONG-6");
}

TEST(Placement, KnownIssueDrainOfADownStoreEndsWhenItReturns) {
  StoreCluster cluster(4);
  ASSERT_TRUE(cluster.wait_until_settled());
  cluster.kill_store(3);
  cluster.run_for(10s);
  ASSERT_TRUE(start_drain(cluster, 3));
  cluster.run_for(1min);
  ASSERT_EQ(get_group_count(cluster, 3), 0);
  cluster.start_store(3);
  cluster.run_for(1min);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_group_count(cluster, 3), 0) << "MISS-82", "MISS-82");
}

TEST(Placement, OperatorCanMakeADiskOfAnotherClusterJoin) {
  StoreCluster cluster;
  cluster.add_store("rack-3");
  cluster.stores[3].disk.restore_image(create_foreign_image(cluster));
  auto expected_copies = cluster.count_copies();
  for (auto& [frame, copy_count] : expected_copies) copy_count = kReplicaCount;
  cluster.options.accepts_data_loss = true;
  cluster.start_store(3);
  cluster.run_for(1min);
  EXPECT_TRUE(cluster.count_copies() == expected_copies);
}

TEST(Placement, StoresThatReturnAtAnUnreachableAddressGetNoGroups) {
  StoreCluster cluster(5);
  const std::vector<TakeId> take_ids = cluster.record_takes(20);
  cluster.simulation.network.add_partition(
      {"mixer-0", "mixer-1", "client", "store-0", "store-1", "store-2"}, {"new-3", "new-4"}, false);
  for (const size_t index : {3, 4}) {
    cluster.kill_store(index);
    cluster.stores[index].host = "new-" + std::to_string(index);
    ASSERT_TRUE(cluster.wait_until_settled());
  }
  for (const size_t index : {3, 4}) cluster.start_store(index);
  for (int second = 0; second < 60; ++second) {
    cluster.run_for(1s);
    ASSERT_EQ(get_group_count(cluster, 3) + get_group_count(cluster, 4), 0);
  }
  EXPECT_TRUE(cluster.verify_takes(take_ids));
  EXPECT_EQ(cluster.get_writer().get_refusal_reason(), "");
}

TEST(Placement, QuarantineDoesNotEndADrain) {
  StoreCluster cluster(4);
  ASSERT_TRUE(start_drain(cluster, 3));
  ASSERT_TRUE(cluster.wait_until_settled());
  cluster.stores[3].disk.quarantine_contents();
  cluster.run_for(30s);
  EXPECT_EQ(cluster.get_store_state(3), pb::STORE_STATE_DRAINED);
}

TEST(Placement, EarlierMapInEtcdIsReplacedByTheCurrentOne) {
  StoreCluster cluster(4);
  const std::vector<TakeId> take_ids = cluster.record_takes(10);
  const std::string earlier_bytes = cluster.get_map()->SerializeAsString();
  ASSERT_TRUE(start_drain(cluster, 3));
  ASSERT_TRUE(cluster.wait_until_settled());
  ASSERT_TRUE(
      cluster.simulation.etcd.get_key_space().commit({.puts = {{kPlacementKey, earlier_bytes}}}));
  ASSERT_TRUE(cluster.wait_until_settled());
  EXPECT_EQ(cluster.get_store_state(3), pb::STORE_STATE_DRAINED);
  EXPECT_TRUE(cluster.verify_takes(take_ids));
}

TEST(Placement, FirstMapWaitsForThreePresentStores) {
  StoreCluster cluster(2);
  cluster.kill_store(1);
  cluster.run_for(20s);
  cluster.add_store("rack-2");
  cluster.run_for(5s);
  EXPECT_FALSE(cluster.get_map());
  cluster.start_store(1);
  cluster.run_for(5s);
  EXPECT_TRUE(cluster.verify_takes(cluster.record_takes(3)));
}

TEST(Placement, NewStoresGetNoGroupsUntilTheOthersReachThem) {
  StoreCluster cluster;
  const std::vector<TakeId> take_ids = cluster.record_takes(20);
  const auto partition_id = cluster.simulation.network.add_partition(
      {"mixer-0", "mixer-1", "client", "store-0", "store-1", "store-2"},
      {"store-3", "store-4", "store-5", "store-6"}, false);
  for (const char* rack : {"rack-3", "rack-4", "rack-5", "rack-6"}) cluster.add_store(rack);
  cluster.run_for(1min);
  for (size_t index = 0; index < 3; ++index) {
    EXPECT_EQ(cluster.get_store_state(index), pb::STORE_STATE_ACTIVE);
  }
  EXPECT_TRUE(cluster.verify_takes(take_ids));
  EXPECT_EQ(cluster.get_writer().get_refusal_reason(), "");
  cluster.simulation.network.heal_partition(partition_id);
  ASSERT_TRUE(cluster.wait_until_settled());
  EXPECT_GT(get_group_count(cluster, 3), 100);
}

void expect_full_cluster_recovers(uint64_t added_capacity_bytes) {
  StoreCluster cluster;
  std::vector<TakeId> take_ids(100);
  for (TakeId& take_id : take_ids) take_id = cluster.draw_take_id();
  for (uint32_t index = 0; index < 3; ++index) {
    cluster.stores[index].disk.set_space(kBytesUnderReserve);
    for (const TakeId take_id : take_ids) cluster.append_range(take_id, index, index + 1);
    cluster.run_for(2s);
  }
  for (size_t index = 0; index < 3; ++index) {
    cluster.add_store(cluster.stores[index].rack);
    cluster.stores.back().disk.set_space(added_capacity_bytes, added_capacity_bytes);
  }
  ASSERT_TRUE(cluster.wait_until_saved(90s));
  for (const TakeId take_id : take_ids) {
    cluster.wait_for(cluster.start_seal(make_description(take_id, 3)));
  }
  EXPECT_TRUE(cluster.verify_takes(take_ids));
}

TEST(Placement, StoresThatAreAddedToAFullClusterTakeOverItsGroups) {
  expect_full_cluster_recovers(1000 * harness::SimulatedDisk::kCapacityBytes);
}

TEST(Placement, AddedStoresOfEqualSizeLeaveNoGroupWithTwoFullReplicas) {
  expect_full_cluster_recovers(harness::SimulatedDisk::kCapacityBytes);
}

TEST(Placement, FullStoreThatLacksTakesCanBeDrained) {
  StoreCluster cluster(4);
  cluster.stores[3].disk.set_space(kBytesUnderReserve);
  cluster.kill_store(3);
  const std::vector<TakeId> take_ids = cluster.record_takes(10);
  cluster.start_store(3);
  cluster.run_for(1s);
  ASSERT_TRUE(start_drain(cluster, 3));
  ASSERT_TRUE(cluster.wait_until_settled());
  EXPECT_TRUE(cluster.verify_takes(take_ids));
  EXPECT_TRUE(cluster.has_three_copies());
}

TEST(Placement, StoreThatKeepsReopeningItsFilesCanBeDrained) {
  StoreCluster cluster(4);
  const std::vector<TakeId> take_ids = cluster.record_takes(10);
  harness::SimulatedDisk& disk = cluster.stores[3].disk;
  for (int round = 0; round < 20; ++round) {
    disk.restore_image(disk.copy_image());
    cluster.run_for(3s);
    ASSERT_TRUE(start_drain(cluster, 3));
  }
  EXPECT_EQ(get_group_count(cluster, 3), 0);
  cluster.kill_store(3);
  EXPECT_TRUE(cluster.verify_takes(take_ids));
  EXPECT_TRUE(cluster.has_three_copies());
}

TEST(Placement, GroupsOfADeadStoreRegainThreeCopiesBesideAFullStore) {
  for (const bool fills_during_move : {false, true}) {
    StoreCluster cluster(5);
    cluster.record_takes(60);
    if (!fills_during_move) cluster.stores[4].disk.set_space(kBytesUnderReserve);
    cluster.kill_store(3);
    ASSERT_TRUE(
        cluster.simulation.world.run_until([&] { return get_group_count(cluster, 3) == 0; }, 20s));
    cluster.stores[4].disk.set_space(kBytesUnderReserve);
    cluster.run_for(1min);
    EXPECT_TRUE(cluster.has_three_copies()) << "fills_during_move " << fills_during_move;
  }
}

TEST(Placement, DrainOfAStoreThatIsDownDeclaresItLostUntilItReturns) {
  StoreCluster cluster;
  cluster.kill_store(2);
  cluster.run_for(6s);
  ASSERT_TRUE(start_drain(cluster, 2));
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_store_state(2), pb::STORE_STATE_LOST);
  cluster.start_store(2);
  EXPECT_TRUE(cluster.wait_until_settled());
}

TEST(Placement, NewDiskEndsADrainButARestartDoesNot) {
  StoreCluster cluster(4);
  ASSERT_TRUE(start_drain(cluster, 3));
  cluster.kill_store(3);
  cluster.run_for(6s);
  ASSERT_TRUE(start_drain(cluster, 3));
  EXPECT_NE(cluster.get_store_state(3), pb::STORE_STATE_LOST);
  cluster.start_store(3);
  ASSERT_TRUE(cluster.wait_until_settled());
  EXPECT_EQ(cluster.get_store_state(3), pb::STORE_STATE_DRAINED);
  cluster.kill_store(3);
  cluster.stores[3].disk.wipe_contents();
  cluster.start_store(3);
  ASSERT_TRUE(cluster.wait_until_settled());
  EXPECT_EQ(get_group_count(cluster, 3), 192);
}

TEST(Placement, DrainOutlastsTheRemovalOfItsStoreUnlessTheDiskIsNew) {
  StoreCluster cluster(4);
  ASSERT_TRUE(start_drain(cluster, 3));
  ASSERT_TRUE(cluster.wait_until_settled());
  for (const bool is_disk_new : {false, false, true}) {
    cluster.kill_store(3);
    cluster.run_for(25s);
    ASSERT_FALSE(find_store(*cluster.get_map(), "store-3"));
    if (is_disk_new) cluster.stores[3].disk.wipe_contents();
    cluster.start_store(3);
    cluster.run_for(1min);
    EXPECT_EQ(cluster.get_store_state(3),
              is_disk_new ? pb::STORE_STATE_ACTIVE : pb::STORE_STATE_DRAINED);
  }
}

TEST(Placement, DeadLeaderIsAbsentAfterTheAbsentTimeout) {
  for (const bool restarts_successor : {false, true}) {
    StoreCluster cluster;
    cluster.run_for(5s);
    cluster.kill_store(0);
    cluster.run_for(2s);
    if (restarts_successor) cluster.start_store(1);
    cluster.run_for(cluster.options.absent_timeout - 3s);
    EXPECT_NE(cluster.get_store_state(0), pb::STORE_STATE_ABSENT);
    cluster.run_for(restarts_successor ? 3s : 2s);
    EXPECT_EQ(cluster.get_store_state(0), pb::STORE_STATE_ABSENT);
  }
}

}  // namespace
}  // namespace cuckoo::store
