#include "store/client/quorum.h"

namespace cuckoo::store {
namespace {

/// Runs `visitor` on each replica set of `group`, with the votes of its members.
void visit_replica_sets(
    const pb::PlacementGroup& group, std::span<const Vote> votes,
    const std::function<void(std::span<const StoreIndex>, std::span<const Vote>)>& visitor) {
  const auto& indexes = group.store_indexes();
  for (auto set = indexes.begin(); set != indexes.end(); set += kReplicaCount) {
    const std::span<const StoreIndex> members(&*set, kReplicaCount);
    std::array<Vote, kReplicaCount> member_votes;
    size_t vote_count = 0;
    for (const StoreIndex index : members) {
      const auto vote = std::ranges::find(votes, index, &Vote::store_index);
      if (vote != votes.end()) member_votes[vote_count++] = *vote;
    }
    visitor(members, std::span(member_votes).first(vote_count));
  }
}

size_t count_votes(std::span<const Vote> votes, pb::Trust trust) {
  return std::ranges::count(votes, trust, &Vote::trust);
}

bool is_set_quorum(std::span<const Vote> votes) {
  return count_votes(votes, pb::TRUST_VERIFIED) >= kWriteQuorum ||
         (votes.size() == kReplicaCount && count_votes(votes, pb::TRUST_EMPTY) == 0);
}

}  // namespace

bool has_read_quorum(const pb::PlacementGroup& group, std::span<const Vote> votes) {
  bool has_quorum = true;
  visit_replica_sets(group, votes, [&](auto, std::span<const Vote> member_votes) {
    has_quorum &= is_set_quorum(member_votes);
  });
  return has_quorum;
}

std::set<StoreIndex> find_awaited_stores(const pb::PlacementGroup& group,
                                         std::span<const Vote> votes) {
  std::set<StoreIndex> indexes;
  visit_replica_sets(group, votes, [&](auto members, std::span<const Vote> member_votes) {
    if (is_set_quorum(member_votes)) return;
    // Otherwise the silent stores can still verify an empty one.
    const bool has_two_unverified =
        member_votes.size() - count_votes(member_votes, pb::TRUST_VERIFIED) > 1;
    for (const StoreIndex index : members) {
      const auto vote = std::ranges::find(member_votes, index, &Vote::store_index);
      if (vote == member_votes.end() || (has_two_unverified && vote->trust == pb::TRUST_EMPTY))
        indexes.insert(index);
    }
  });
  return indexes;
}

uint64_t get_process_number(const ProcessNumbers& numbers, const std::string& node_id) {
  const auto entry = numbers.find(node_id);
  return entry == numbers.end() ? 0 : entry->second;
}

bool is_process_replaced(const std::string& node_id, const ProcessNumbers& own_numbers,
                         const ProcessNumbers& peer_numbers) {
  return get_process_number(own_numbers, node_id) < get_process_number(peer_numbers, node_id);
}

Future<Status> QuorumCaller::write_state(const pb::TakeState& state) const {
  pb::MergeStateRequest request;
  *request.mutable_state() = state;
  return write_to_quorum(state.take().room_id(), std::move(request));
}

}  // namespace cuckoo::store
