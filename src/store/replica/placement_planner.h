#pragma once

#include "store/client/placement_map.h"

namespace cuckoo::store {

/// What a store's report says about its use as the source or target of a move.
struct StoreCondition {
  bool is_full = false;
  bool is_low_on_space = false;
  /// Groups in which the store lacks data and, being full or draining, is not waited for.
  GroupSet stalled_groups;
  /// Groups in which the store lacks data, stalled or not.
  GroupSet incomplete_groups;
};

/// Gives each group of a map without groups three of its stores, of which it needs at least three.
/// Replicas go to different racks where possible, and to stores in proportion to their weight.
void assign_groups(pb::PlacementMap& map);

/// Moves replicas, and gives the moved groups the map's version as their epoch.
///
/// Replicas on absent and lost stores move at once. If that puts two into one rack, one moves back
/// as soon as the store returns and the group's other two are complete. Moves that drain a store,
/// replace a stalled replica or one of two full ones, separate racks or even out the load change
/// one replica of a group, and only of groups not in `busy_groups`. `conditions` is by store index,
/// and stores past its end are healthy.
void move_replicas(pb::PlacementMap& map, const GroupSet& busy_groups,
                   std::vector<StoreCondition> conditions = {});

/// Removes lost stores, and drained ones that have stopped, once no group refers to them. Returns
/// their node ids.
std::vector<std::string> remove_retired_stores(pb::PlacementMap& map);

}  // namespace cuckoo::store
