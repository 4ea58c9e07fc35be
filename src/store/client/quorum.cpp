#include "store/client/quorum.h"

namespace cuckoo::store {
namespace {

pb::Trust get_required_trust(pb::Presence third_presence) {
  if (third_presence == pb::PRESENCE_LOST) return pb::TRUST_UNCHECKED;
  return third_presence == pb::PRESENCE_ABSENT ? pb::TRUST_PRESUMED : pb::TRUST_VERIFIED;
}

}  // namespace

bool has_read_quorum(const pb::PlacementMap& map, const pb::PlacementGroup& group,
                     std::span<const Vote> votes, pb::Trust lowest_trust) {
  const auto& indexes = group.store_indexes();
  for (auto set = indexes.begin(); set != indexes.end(); set += kReplicaCount) {
    const std::span<const StoreIndex> members(&*set, kReplicaCount);
    pb::Trust required_trust = pb::TRUST_DAMAGED;
    size_t accepting_count = 0;
    for (const StoreIndex index : members) {
      const auto vote = std::ranges::find(votes, index, &Vote::store_index);
      if (vote == votes.end()) {
        required_trust = std::max(lowest_trust, get_required_trust(map.stores(index).presence()));
      } else if (vote->accepts_data_loss && vote->trust != pb::TRUST_VERIFIED) {
        ++accepting_count;
      }
    }
    if (required_trust != pb::TRUST_DAMAGED && accepting_count == kWriteQuorum) return false;
    const size_t trusted_count = std::ranges::count_if(members, [&](StoreIndex index) {
      const auto vote = std::ranges::find(votes, index, &Vote::store_index);
      return vote != votes.end() && vote->trust >= required_trust;
    });
    if (trusted_count < kWriteQuorum) return false;
  }
  return true;
}

}  // namespace cuckoo::store
