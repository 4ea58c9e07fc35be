#include "store/replica/placement_planner.h"

#include <gtest/gtest.h>

#include <set>

namespace cuckoo::store {
namespace {

void add_placed_store(pb::PlacementMap& map, int rack_index, uint32_t weight = 1) {
  pb::PlacedStore& store = *map.add_stores();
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

}  // namespace
}  // namespace cuckoo::store
