#include <gtest/gtest.h>

#include "tests/known_issue.h"
#include "tests/store/store_cluster.h"

namespace cuckoo::store {
namespace {

constexpr uint64_t kBytesUnderReserve = uint64_t{250} << 20;

Status start_drain(StoreCluster& cluster, size_t index) {
  const StoreCluster::Store& store = cluster.stores.at(index);
  return cluster.wait_for(cluster.get_client().drain_store(store.id, !store.node));
}

uint32_t get_group_count(StoreCluster& cluster, size_t index) {
  const MapPointer map = cluster.get_map();
  const std::optional<StoreIndex> store_index = find_store(*map, cluster.stores.at(index).id);
  return store_index ? count_groups_per_store(*map)[*store_index] : 0;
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

TEST(Placement, LeaderRestartWithinADeadStoresLeaseDelaysItsAbsence) {
  StoreCluster cluster;
  cluster.kill_store(2);
  cluster.run_for(3s);
  cluster.start_store(0);
  cluster.run_for(13s);
  const bool is_present_after_timeout = is_present(cluster.get_map()->stores(2));
  EXPECT_KNOWN_ISSUE("MISS-165", EXPECT_FALSE(is_present_after_timeout));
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

TEST(Placement, DrainOfADownStoreOutlastsItsReturnUnlessTheDiskIsNew) {
  // After 1 s the store is still in the placement map.
  for (const Duration delay : {1s, 60s}) {
    for (const bool is_disk_new : {false, true}) {
      StoreCluster cluster(4);
      ASSERT_TRUE(cluster.wait_until_settled());
      const std::vector<TakeId> take_ids = cluster.record_takes(10);
      cluster.kill_store(3);
      cluster.run_for(10s);
      ASSERT_TRUE(start_drain(cluster, 3));
      cluster.run_for(delay);
      if (is_disk_new) cluster.stores[3].disk.wipe_contents();
      cluster.start_store(3);
      cluster.run_for(2min);
      EXPECT_EQ(cluster.get_store_state(3),
                is_disk_new ? pb::STORE_STATE_ACTIVE : pb::STORE_STATE_DRAINED);
      EXPECT_EQ(get_group_count(cluster, 3) > 0, is_disk_new);
      EXPECT_TRUE(cluster.verify_takes(take_ids));
    }
  }
}

TEST(Placement, DownStoreThatWasDrainedReturnsToServiceIfNoOtherCanReplaceIt) {
  StoreCluster cluster;
  cluster.kill_store(2);
  cluster.run_for(10s);
  ASSERT_TRUE(start_drain(cluster, 2));
  cluster.start_store(2);
  cluster.run_for(1min);
  EXPECT_EQ(cluster.get_store_state(2), pb::STORE_STATE_ACTIVE);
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

TEST(Placement, SecondStoreIsGivenUpOnlyOnceTheFirstOneIsCopied) {
  StoreCluster cluster(3, 1, {.lost_timeout = 30s, .repair_bytes_per_second = 1e3});
  const std::vector<TakeId> take_ids = cluster.record_takes(20, 200);
  cluster.run_for(2s);
  for (const size_t index : {0, 1}) {
    cluster.kill_store(index);
    cluster.add_store(cluster.stores[index].rack);
    cluster.run_for(45s);
    EXPECT_EQ(cluster.get_store_state(index),
              index == 0 ? pb::STORE_STATE_LOST : pb::STORE_STATE_ABSENT);
  }
  const auto drain_second_store = [&] {
    return cluster.wait_for(cluster.get_client().drain_store("store-1"));
  };
  EXPECT_TRUE(drain_second_store().has_error(ErrorCode::kConflict));
  ASSERT_TRUE(cluster.wait_until_settled(20min));
  EXPECT_EQ(cluster.get_store_state(1), pb::STORE_STATE_LOST);
  EXPECT_TRUE(cluster.verify_takes(take_ids));
}

TEST(Placement, QuarantineDoesNotEndADrain) {
  StoreCluster cluster(4);
  ASSERT_TRUE(start_drain(cluster, 3));
  ASSERT_TRUE(cluster.wait_until_settled());
  cluster.stores[3].disk.quarantine_contents();
  cluster.run_for(30s);
  EXPECT_EQ(cluster.get_store_state(3), pb::STORE_STATE_DRAINED);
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
