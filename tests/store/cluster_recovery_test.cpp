#include <gmock/gmock.h>

#include "cluster/cluster_record.h"
#include "store/replica/take_table.h"
#include "tests/store/remaining_copies.h"
#include "tests/store/store_cluster.h"

namespace cuckoo::store {
namespace {

using harness::SimulatedDisk;
using testing::HasSubstr;

/// Returns a disk of another cluster, whose map has a later version than `cluster`'s.
SimulatedDisk::Image create_foreign_image(StoreCluster& cluster) {
  StoreCluster foreign(0, 2, {}, 1, cluster.simulation.cluster_id + 1);
  for (const char* host : {"staging-0", "staging-1", "staging-2"}) foreign.add_store(host, host);
  foreign.run_for(3s);
  foreign.record_takes(3);
  foreign.run_for(3min);
  foreign.add_store("staging-3", "staging-3");
  CUCKOO_CHECK(foreign.wait_until_settled());
  CUCKOO_CHECK(foreign.get_map()->version() > cluster.get_map()->version());
  return foreign.stores[0].disk.copy_image();
}

/// Removes what releases before the cluster's record did not write.
void downgrade_image(SimulatedDisk::Image& image, bool keeps_cluster_id) {
  pb::DiskIdentity identity;
  std::string& identity_bytes = image.at(std::string(kIdentityKey)).bytes;
  identity.ParseFromString(identity_bytes);
  identity.clear_etcd_witness();
  identity_bytes = identity.SerializeAsString();
  std::string& map_bytes = image.at(std::string(kStoredMapKey)).bytes;
  pb::PlacementMap map = *parse_placement_map(map_bytes);
  if (!keeps_cluster_id) map.clear_cluster_id();
  map_bytes = map.SerializeAsString();
}

void kill_all_stores(StoreCluster& cluster) {
  for (size_t index = 0; index < cluster.stores.size(); ++index) cluster.kill_store(index);
}

/// Keeps the writers and the client from noticing anything, as if they were down.
simulator::Network::PartitionId cut_callers_from_etcd(StoreCluster& cluster) {
  return cluster.simulation.network.add_partition({"mixer-0", "mixer-1", "client"},
                                                  {"etcd-0", "etcd-1", "etcd-2"}, false);
}

void restore_etcd(StoreCluster& cluster, const simulator::KeySpace& backup) {
  cluster.simulation.etcd.kill_all_members();
  cluster.simulation.etcd.get_key_space() = backup;
  cluster.simulation.etcd.restart_all_members();
}

std::string get_refusal_reason(StoreCluster& cluster, size_t index) {
  return cluster.stores.at(index).node->key_value_store.get_refusal_reason();
}

Status initialize_cluster(StoreCluster& cluster) {
  simulator::Node node(cluster.simulation, "installer");
  cluster.run_for(3s);
  return cluster.wait_for(cluster::initialize_cluster(
      node.etcd_client, cluster::make_cluster_record(0, 1, node.random)));
}

/// Leaves etcd empty, and three new stores as the only nodes that have reached it.
void start_empty_stores_on_an_empty_etcd(StoreCluster& cluster) {
  kill_all_stores(cluster);
  cut_callers_from_etcd(cluster);
  cluster.simulation.etcd.lose_all_data();
  for (const char* rack : {"rack-3", "rack-4", "rack-5"}) cluster.add_store(rack);
  cluster.run_for(6min);
}

TEST(ClusterRecovery, EmptyStoresFormNoClusterWithoutACommand) {
  StoreCluster cluster;
  const std::vector<TakeId> take_ids = cluster.record_takes(5);
  start_empty_stores_on_an_empty_etcd(cluster);
  EXPECT_FALSE(cluster.get_map());
  EXPECT_THAT(get_refusal_reason(cluster, 3), HasSubstr("`cuckoo cluster init`"));
  EXPECT_TRUE(cluster.recover_cluster().has_error(ErrorCode::kDataLoss));
  for (size_t index = 0; index < 3; ++index) cluster.start_store(index);
  ASSERT_TRUE(cluster.recover_cluster());
  for (size_t index = 0; index < 3; ++index) cluster.accept_loss(index);
  cluster.run_for(1min);
  EXPECT_TRUE(cluster.verify_takes(take_ids));
  EXPECT_EQ(cluster.get_map()->stores_size(), 6);
}

TEST(ClusterRecovery, RecoveryOfStoresWithoutDataSaysHowToCreateACluster) {
  StoreCluster cluster;
  start_empty_stores_on_an_empty_etcd(cluster);
  const Result<MapPointer> map = cluster.recover_cluster();
  ASSERT_FALSE(map);
  EXPECT_THAT(map.error().message, HasSubstr("empty etcd again and run `cuckoo cluster init`"));
  cluster.simulation.etcd.lose_all_data();
  ASSERT_TRUE(initialize_cluster(cluster));
  cluster.run_for(10s);
  EXPECT_TRUE(cluster.stores[3].service->is_ready());
}

TEST(ClusterRecovery, InitializationIsRefusedIfEtcdOrARunningStoreHasACluster) {
  StoreCluster cluster;
  EXPECT_TRUE(initialize_cluster(cluster).has_error(ErrorCode::kConflict));
  cluster.simulation.etcd.lose_all_data();
  cluster.run_for(3s);
  const Status status = initialize_cluster(cluster);
  ASSERT_TRUE(status.has_error(ErrorCode::kConflict));
  EXPECT_THAT(status.error().message, HasSubstr("`cuckoo cluster recover`"));
}

TEST(ClusterRecovery, BothCommandsRefuseKeysThatAnUpgradeHasYetToMove) {
  StoreCluster cluster;
  kill_all_stores(cluster);
  cut_callers_from_etcd(cluster);
  cluster.simulation.etcd.lose_all_data();
  simulator::KeySpace& key_space = cluster.simulation.etcd.get_key_space();
  ASSERT_TRUE(key_space.commit({.puts = {{cluster::kFormerKeyPrefix + "rooms/1", "record"}}}));
  EXPECT_TRUE(initialize_cluster(cluster).has_error(ErrorCode::kConflict));
  EXPECT_TRUE(cluster.recover_cluster({.store_ids = {"store-0"}}).has_error(ErrorCode::kConflict));
  EXPECT_THAT(key_space.get_range({.prefix = cluster::kKeyPrefix})->entries, testing::IsEmpty())
      << "a key under kKeyPrefix prevents the move";
}

TEST(ClusterRecovery, ForcedRecoveryUndoesAnInitializationByMistake) {
  StoreCluster cluster;
  const std::vector<TakeId> take_ids = cluster.record_takes(5);
  start_empty_stores_on_an_empty_etcd(cluster);
  ASSERT_TRUE(initialize_cluster(cluster));
  cluster.run_for(10s);
  EXPECT_TRUE(cluster.stores[3].service->is_ready());
  for (size_t index = 0; index < 3; ++index) cluster.start_store(index);
  cluster.run_for(30s);
  EXPECT_FALSE(cluster.stores[0].service->is_ready());
  EXPECT_THAT(get_refusal_reason(cluster, 0), HasSubstr("recover --force"));
  EXPECT_TRUE(cluster.recover_cluster().has_error(ErrorCode::kConflict));
  EXPECT_TRUE(cluster.recover_cluster({.is_forced = true}).has_error(ErrorCode::kInvalidArgument));
  ASSERT_TRUE(cluster.recover_cluster({.store_ids = {"store-0", "store-1", "store-2"}}));
  for (size_t index = 0; index < 3; ++index) cluster.accept_loss(index);
  cluster.run_for(30s);
  EXPECT_TRUE(cluster.verify_takes(take_ids));
  EXPECT_FALSE(cluster.stores[3].service->is_ready());
  EXPECT_THAT(get_refusal_reason(cluster, 3), HasSubstr("once, then restart"));
}

TEST(ClusterRecovery, FramesAreSavedAndTakesReadBeforeTheRecovery) {
  StoreCluster cluster;
  std::vector<TakeId> take_ids = cluster.record_takes(5);
  cluster.simulation.etcd.lose_all_data();
  cluster.run_for(1min);
  EXPECT_TRUE(cluster.verify_takes(take_ids));
  cluster.append_range(take_ids.emplace_back(cluster.draw_take_id()), 0, 20);
  EXPECT_TRUE(cluster.wait_until_saved());
  ASSERT_EQ((*cluster.recover_cluster())->incarnation(), 2);
  cluster.wait_for(cluster.start_seal(make_description(take_ids.back(), 20)));
  EXPECT_TRUE(cluster.verify_takes(take_ids));
}

TEST(ClusterRecovery, DeletesOnlyDisposableKeys) {
  StoreCluster cluster;
  const std::string kept_key = cluster::kKeyPrefix + "archive";
  const std::string room_key = cluster::get_room_key(1);
  simulator::KeySpace& key_space = cluster.simulation.etcd.get_key_space();
  ASSERT_TRUE(key_space.commit({.puts = {{kept_key, "id"}, {room_key, "record"}}}));
  ASSERT_TRUE(cluster.recover_cluster({.is_forced = true}));
  EXPECT_EQ(key_space.get_entry(kept_key).value, "id");
  EXPECT_EQ(key_space.get_entry(room_key).revision, 0);
}

TEST(ClusterRecovery, RemembersTheQuarantinedFilesOfAStoreThatIsDown) {
  StoreCluster cluster(4, 1, {.lost_timeout = 30s});
  cluster.stores[3].disk.quarantine_contents();
  cluster.start_store(3);
  cluster.run_for(10s);
  cluster.kill_store(3);
  cluster.simulation.etcd.lose_all_data();
  ASSERT_TRUE(cluster.recover_cluster());
  cluster.run_for(1min);
  ASSERT_EQ(cluster.get_map()->stores_size(), 3);
  EXPECT_THAT(list_damaged_store_ids(cluster.wait_for(cluster.get_client().erase_user("user-1"))),
              testing::ElementsAre("store-3"));
}

TEST(ClusterRecovery, WaitsForEveryNamedStoreSoOldBackupsHideNoTake) {
  StoreCluster cluster;
  std::vector<SimulatedDisk::Image> backups;
  backups.reserve(cluster.stores.size());
  for (const StoreCluster::Store& store : cluster.stores)
    backups.push_back(store.disk.copy_image());
  for (const char* rack : {"rack-3", "rack-4"}) cluster.add_store(rack);
  ASSERT_TRUE(cluster.wait_until_settled());
  cluster.run_for(2s);
  const MapPointer expected_map = cluster.get_map();
  kill_all_stores(cluster);
  cut_callers_from_etcd(cluster);
  cluster.simulation.etcd.lose_all_data();
  for (size_t index = 0; index < backups.size(); ++index) {
    cluster.stores[index].disk.restore_image(backups[index]);
    cluster.start_store(index);
  }
  const RecoveryOptions options{{"store-0", "store-1", "store-2", "store-3", "store-4"}};
  EXPECT_THAT(cluster.recover_cluster(options).error().message, HasSubstr("store-3, store-4"));
  EXPECT_FALSE(cluster.get_map());
  for (const size_t index : {3, 4}) cluster.start_store(index);
  const Result<MapPointer> map = cluster.recover_cluster(options);
  ASSERT_TRUE(map);
  EXPECT_EQ(count_groups_per_store(**map), count_groups_per_store(*expected_map));
}

TEST(ClusterRecovery, OfOnlyRestoredStoresGivesNoAnswerFromTheirMap) {
  for (const bool is_etcd_lost : {true, false}) {
    StoreCluster cluster;
    cluster.run_for(2s);
    std::vector<SimulatedDisk::Image> backups;
    backups.reserve(cluster.stores.size());
    for (const StoreCluster::Store& store : cluster.stores)
      backups.push_back(store.disk.copy_image());
    for (const char* rack : {"rack-3", "rack-4"}) cluster.add_store(rack);
    ASSERT_TRUE(cluster.wait_until_settled());
    const std::vector<TakeId> take_ids = cluster.record_takes(3);
    kill_all_stores(cluster);
    if (is_etcd_lost) cluster.simulation.etcd.lose_all_data();
    for (size_t index = 0; index < backups.size(); ++index) {
      cluster.stores[index].disk.restore_image(backups[index]);
      cluster.start_store(index);
    }
    const Result<MapPointer> map = cluster.recover_cluster({.is_forced = true, .timeout = 5s});
    ASSERT_EQ(static_cast<bool>(map), is_etcd_lost);
    if (!map) {
      EXPECT_THAT(map.error().message, HasSubstr("Start store-3, store-4"));
    }
    cluster.run_for(20s);
    for (const TakeId take_id : take_ids)
      EXPECT_TRUE(cluster.read_take(take_id).has_error(ErrorCode::kUnavailable));
  }
}

TEST(ClusterRecovery, OtherGroupsRegainThreeCopiesAfterALossOfEtcdAndTwoStoresOfOneGroup) {
  StoreCluster cluster(6);
  ASSERT_TRUE(cluster.wait_until_settled());
  std::vector<TakeId> take_ids = cluster.record_takes(30);
  cluster.run_for(1s);
  const MapPointer map = cluster.get_map();
  std::erase_if(take_ids, [&](TakeId take_id) {
    return std::ranges::count_if(get_replicas(get_group(*map, take_id.room_id)),
                                 [](StoreIndex index) { return index >= 4; }) != 1;
  });
  for (const size_t index : {4, 5}) cluster.kill_store(index);
  cluster.simulation.etcd.lose_all_data();
  EXPECT_THAT(cluster.recover_cluster().error().message, HasSubstr("Start store-4, store-5"));
  ASSERT_TRUE(cluster.recover_cluster({.accepts_missing_quorum = true}));
  cluster.run_for(1min);
  EXPECT_TRUE(cluster.verify_takes(take_ids));
  for (const auto& [frame, copy_count] : cluster.count_copies()) {
    if (std::ranges::count(take_ids, frame.take_id) != 0) {
      ASSERT_EQ(copy_count, kReplicaCount);
    }
  }
}

TEST(ClusterRecovery, RestartedStoresNoticeABackupWhoseRevisionHasPassedTheirs) {
  StoreCluster cluster;
  simulator::KeySpace backup = cluster.simulation.etcd.get_key_space();
  cluster.run_for(3s);
  kill_all_stores(cluster);
  cut_callers_from_etcd(cluster);
  for (int count = 0; count < 1000; ++count) ASSERT_TRUE(backup.commit({.puts = {{"other"}}}));
  restore_etcd(cluster, backup);
  cluster.start_store(0);
  cluster.run_for(5s);
  EXPECT_THAT(get_refusal_reason(cluster, 0), HasSubstr("etcd is a backup"));
  cluster.start_store(1);
  EXPECT_TRUE(cluster.recover_cluster());
}

TEST(ClusterRecovery, BackupOfAnIncarnationThatNoStoreHasSeenIsNoticed) {
  StoreCluster cluster;
  cluster.simulation.etcd.lose_all_data();
  ASSERT_TRUE(cluster.recover_cluster());
  cut_callers_from_etcd(cluster);
  // The stores are killed before they can record the new incarnation.
  ASSERT_TRUE(cluster.recover_cluster({.is_forced = true}));
  kill_all_stores(cluster);
  const simulator::KeySpace backup = cluster.simulation.etcd.get_key_space();
  cluster.simulation.etcd.lose_all_data();
  for (size_t index = 0; index < 3; ++index) cluster.start_store(index);
  ASSERT_TRUE(cluster.recover_cluster());
  cluster.run_for(3s);
  restore_etcd(cluster, backup);
  cluster.run_for(10s);
  EXPECT_THAT(get_refusal_reason(cluster, 0), HasSubstr("from before the recovery"));
}

TEST(ClusterRecovery, EarlierMapInEtcdStopsTheCluster) {
  StoreCluster cluster;
  const std::string earlier_bytes = cluster.get_map()->SerializeAsString();
  cluster.add_store("rack-3");
  ASSERT_TRUE(cluster.wait_until_settled());
  ASSERT_TRUE(
      cluster.simulation.etcd.get_key_space().commit({.puts = {{kPlacementKey, earlier_bytes}}}));
  cluster.run_for(5s);
  EXPECT_THAT(get_refusal_reason(cluster, 3), HasSubstr("etcd lacks placement map"));
  EXPECT_EQ((*cluster.recover_cluster())->stores_size(), 4);
}

TEST(ClusterRecovery, DataOfAnEarlierReleaseIsTheFirstIncarnation) {
  for (const bool has_cluster_id : {true, false}) {
    StoreCluster cluster;
    const std::vector<TakeId> take_ids = cluster.record_takes(5);
    cluster.run_for(1s);
    kill_all_stores(cluster);
    cut_callers_from_etcd(cluster);
    pb::PlacementMap map = *cluster.get_map();
    if (!has_cluster_id) map.clear_cluster_id();
    simulator::KeySpace& key_space = cluster.simulation.etcd.get_key_space();
    cluster::Transaction earlier_data = make_map_update(map, 0);
    for (const StoreCluster::Store& store : cluster.stores) {
      const std::string key = kStoreReportPrefix + store.id;
      earlier_data.puts.push_back({key, key_space.get_entry(key).value});
    }
    cluster.simulation.etcd.lose_all_data();
    ASSERT_TRUE(cluster.simulation.etcd.get_key_space().commit(earlier_data));
    EXPECT_TRUE(initialize_cluster(cluster).has_error(ErrorCode::kConflict));
    for (size_t index = 0; index < 3; ++index) {
      SimulatedDisk::Image image = cluster.stores[index].disk.copy_image();
      downgrade_image(image, has_cluster_id);
      cluster.stores[index].disk.restore_image(image);
      cluster.start_store(index);
    }
    cluster.run_for(30s);
    EXPECT_EQ(get_refusal_reason(cluster, 0), "");
    EXPECT_EQ(cluster.stores[0].node->key_value_store.get_incarnation(), 1);
    EXPECT_TRUE(cluster.verify_takes(take_ids));
  }
}

TEST(ForeignDisk, IsRefusedAndKeepsItsTakes) {
  for (const bool has_cluster_id : {true, false}) {
    StoreCluster cluster;
    const std::vector<TakeId> take_ids = cluster.record_takes(5);
    SimulatedDisk::Image image = create_foreign_image(cluster);
    if (!has_cluster_id) downgrade_image(image, false);
    cluster.add_store("rack-3");
    cluster.stores[3].disk.restore_image(image);
    const auto expected_copies = cluster.count_copies();
    for (int start_count = 0; start_count < 2; ++start_count) {
      cluster.start_store(3);
      cluster.run_for(30s);
      EXPECT_EQ(get_refusal_reason(cluster, 0), "");
      EXPECT_FALSE(cluster.stores[3].service->is_ready());
      EXPECT_TRUE(cluster.count_copies() == expected_copies);
      cluster.simulation.etcd.lose_all_data();
      ASSERT_TRUE(cluster.recover_cluster({.store_ids = {"store-0", "store-1", "store-2"}}));
    }
    EXPECT_TRUE(cluster.verify_takes(take_ids));
  }
}

TEST(ForeignDisk, WithTheSameAddressesIsRefused) {
  StoreCluster cluster;
  StoreCluster foreign(3, 2, {}, 1, cluster.simulation.cluster_id + 1);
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

TEST(ForeignDisk, JoinsIfTheOperatorAcceptsALoss) {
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

}  // namespace
}  // namespace cuckoo::store
