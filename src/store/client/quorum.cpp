#include "store/client/quorum.h"

namespace cuckoo::store {

bool has_read_quorum(const pb::PlacementMap& map, const pb::PlacementGroup& group,
                     std::span<const Vote> votes, pb::Trust required_trust) {
  const auto& indexes = group.store_indexes();
  bool has_voter = false;
  for (auto set = indexes.begin(); set != indexes.end(); set += kReplicaCount) {
    size_t voter_count = 0;
    pb::Trust lowest_trust = pb::TRUST_VERIFIED;
    std::optional<pb::Presence> missing_presence;
    for (const StoreIndex index : std::span(&*set, kReplicaCount)) {
      const auto vote = std::ranges::find(votes, index, &Vote::store_index);
      if (vote != votes.end()) {
        ++voter_count;
        has_voter = true;
        lowest_trust = std::min(lowest_trust, vote->trust);
      } else if (map.stores(index).presence() != pb::PRESENCE_LOST) {
        missing_presence = map.stores(index).presence();
      }
    }
    if (!missing_presence) continue;
    const bool is_absent = missing_presence == pb::PRESENCE_ABSENT;
    if (voter_count < 2 || lowest_trust < (is_absent ? pb::TRUST_PRESUMED : required_trust)) {
      return false;
    }
  }
  return has_voter;
}

Future<Status> QuorumCaller::write_state(const pb::TakeState& state) const {
  pb::MergeStateRequest request;
  *request.mutable_state() = state;
  return write_to_quorum(state.take().room_id(), std::move(request));
}

}  // namespace cuckoo::store
