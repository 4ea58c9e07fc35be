#include "store/client/map_lineage.h"

#include <algorithm>

namespace cuckoo::store {

bool are_related(const pb::PlacementMap& left, const pb::PlacementMap& right) {
  if (left.cluster_id() != 0 && right.cluster_id() != 0) {
    return left.cluster_id() == right.cluster_id();
  }
  const auto get_key = &pb::PlacedStore::first_incarnation;
  return std::ranges::find_first_of(left.stores(), right.stores(), {}, get_key, get_key) !=
         left.stores().end();
}

bool is_ancestor(const pb::PlacementMap& earlier, const pb::PlacementMap& later) {
  if (earlier.version() >= later.version() || !are_related(earlier, later)) return false;
  const auto [earlier_branch, later_branch] = std::ranges::mismatch(
      earlier.branches(), later.branches(), {}, &pb::MapBranch::id, &pb::MapBranch::id);
  return earlier_branch == earlier.branches().end() &&
         (later_branch == later.branches().end() ||
          earlier.version() <= later_branch->parent_version());
}

bool supersedes(const pb::PlacementMap& own, const pb::PlacementMap& stored) {
  if (!stored.is_unconfirmed()) return is_ancestor(stored, own);
  return own.version() > stored.version() && are_related(own, stored);
}

}  // namespace cuckoo::store
