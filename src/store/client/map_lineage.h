#pragma once

#include "store/client/placement.pb.h"

// Decides which of two placement maps counts. A version alone cannot: it follows the wall clock, so
// the map of another cluster, or a changed copy of an old map, can have the higher one.

namespace cuckoo::store {

/// True if the maps have one cluster id or, if either has none, a store in common.
bool are_related(const pb::PlacementMap& left, const pb::PlacementMap& right);

/// True if `later` was derived from `earlier`.
bool is_ancestor(const pb::PlacementMap& earlier, const pb::PlacementMap& later);

/// True if a node's `own` map should replace the `stored` one in etcd.
bool supersedes(const pb::PlacementMap& own, const pb::PlacementMap& stored);

}  // namespace cuckoo::store
