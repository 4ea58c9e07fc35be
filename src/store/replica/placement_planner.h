#pragma once

#include "store/client/placement_map.h"

namespace cuckoo::store {

/// Gives each group of a map without groups three of its stores, of which it needs at least three.
/// Replicas go to different racks where possible, and to stores in proportion to their weight.
void assign_groups(pb::PlacementMap& map);

/// Moves replicas, and gives the moved groups the map's version as their epoch.
///
/// Replicas on absent and lost stores move at once. Moves that drain a store, separate racks or
/// even out the load change one replica of a group, and only of groups not in `busy_groups`.
void move_replicas(pb::PlacementMap& map, const GroupSet& busy_groups);

/// Removes lost stores, and drained ones that have stopped, once no group refers to them. Returns
/// their node ids.
std::vector<std::string> remove_retired_stores(pb::PlacementMap& map);

}  // namespace cuckoo::store
