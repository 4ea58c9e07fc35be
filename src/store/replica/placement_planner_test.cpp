#include "store/replica/placement_planner.h"

#include <gtest/gtest.h>

#include <set>

namespace cuckoo::store {
namespace {

void add_placed_store(pb::PlacementMap& map, int rack_index, uint32_t weight = 1) {
  pb::PlacedStore& store = *map.add_stores();
  store.set_node_id("store-" + std::to_string(map.stores_size()));
  store.set_rack(std::to_string(rack_index));
  store.set_weight(weight);
}

/// 48 stores in 12 racks.
pb::PlacementMap make_large_map() {
  pb::PlacementMap map;
  for (int index = 0; index < 48; ++index) add_placed_store(map, index / 4);
  assign_groups(map);
  return map;
}

void expect_separate_racks(const pb::PlacementMap& map) {
  for (const pb::PlacementGroup& group : map.groups()) {
    std::set<std::string> racks;
    for (const StoreIndex index : get_replicas(group)) racks.insert(map.stores(index).rack());
    EXPECT_EQ(racks.size(), kReplicaCount);
  }
}

TEST(PlacementPlanner, SpreadsGroupsEvenlyOverRacksAndPeers) {
  const pb::PlacementMap map = make_large_map();
  expect_separate_racks(map);
  for (const uint32_t group_count : count_groups_per_store(map)) EXPECT_NEAR(group_count, 16, 1);
  std::set<StoreIndex> peers;
  for (const pb::PlacementGroup& group : map.groups()) {
    const auto replicas = get_replicas(group);
    if (replicas[0] == 0) peers.insert(replicas.begin() + 1, replicas.end());
  }
  EXPECT_GE(peers.size(), 16);
}

TEST(PlacementPlanner, NewStoreReceivesItsWeightedShareAndLittleElseMoves) {
  pb::PlacementMap map = make_large_map();
  add_placed_store(map, 0, 3);
  for (int round = 0; round < 5; ++round) move_replicas(map, {});
  expect_separate_racks(map);
  EXPECT_NEAR(count_groups_per_store(map).back(), 45, 3);
  EXPECT_LE(std::count_if(map.groups().begin(), map.groups().end(), has_earlier_replicas), 75);
  const std::string stable_map = map.SerializeAsString();
  move_replicas(map, {});
  EXPECT_EQ(map.SerializeAsString(), stable_map);
}

TEST(PlacementPlanner, BusyGroupsMoveOnlyOffAbsentStores) {
  pb::PlacementMap map = make_large_map();
  const uint32_t initial_count = count_groups_per_store(map)[1];
  map.mutable_stores(0)->set_presence(pb::PRESENCE_ABSENT);
  map.mutable_stores(1)->set_is_draining(true);
  move_replicas(map, GroupSet().set());
  expect_separate_racks(map);
  EXPECT_EQ(count_groups_per_store(map)[0], 0);
  EXPECT_EQ(count_groups_per_store(map)[1], initial_count);
}

TEST(PlacementPlanner, ReturningRackRegainsItsOwnGroupsAtOnce) {
  pb::PlacementMap map;
  for (int index = 0; index < 12; ++index) add_placed_store(map, index / 4);
  assign_groups(map);
  const pb::PlacementMap initial_map = map;
  const auto set_rack_presence = [&](pb::Presence presence) {
    for (int index = 0; index < 4; ++index) map.mutable_stores(index)->set_presence(presence);
  };
  set_rack_presence(pb::PRESENCE_ABSENT);
  move_replicas(map, {});
  EXPECT_EQ(count_groups_per_store(map)[0], 0);

  // The new replicas are still copying, and so is one original replica of group 0.
  std::vector<StoreCondition> conditions(map.stores_size());
  for (uint32_t group_index = 0; group_index < kGroupCount; ++group_index) {
    for (const StoreIndex index : get_replicas(map.groups(group_index))) {
      conditions[index].incomplete_groups[group_index] =
          std::ranges::count(initial_map.groups(group_index).store_indexes(), index) == 0;
    }
  }
  GroupSet& lagging_groups = conditions[get_replicas(initial_map.groups(0))[2]].incomplete_groups;
  lagging_groups.set(0);
  set_rack_presence(pb::PRESENCE_PRESENT);
  const auto count_restored_groups = [&] {
    move_replicas(map, GroupSet().set(), conditions);
    size_t count = 0;
    for (uint32_t index = 0; index < kGroupCount; ++index) {
      count += std::ranges::equal(get_replicas(map.groups(index)),
                                  get_replicas(initial_map.groups(index)));
    }
    return count;
  };
  EXPECT_EQ(count_restored_groups(), kGroupCount - 1);
  lagging_groups.reset(0);
  EXPECT_EQ(count_restored_groups(), kGroupCount);
}

}  // namespace
}  // namespace cuckoo::store
