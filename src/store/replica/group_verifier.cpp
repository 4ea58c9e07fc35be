#include "store/replica/group_verifier.h"

namespace cuckoo::store {
namespace {

/// A quorum with an unverified store verifies none this soon after a restart, so that peers can
/// first reveal a disk that is older.
constexpr Duration kSettleDuration = 5s;

}  // namespace

Time GroupVerifier::get_settle_time() const {
  return replica_.disk.get_incarnation_start() + kSettleDuration;
}

bool GroupVerifier::have_peers_stayed_verified() const {
  const TrustState& trust = replica_.trust.get_state();
  const Time open_time = replica_.disk.get_open_time();
  Time min_answer_time = open_time;
  if (replica_.trust.has_seen_move()) {
    // A peer can have helped to end that move without being scanned by this store.
    if (trust.get_trust() != pb::TRUST_VERIFIED) return false;
    min_answer_time = replica_.trust.get_verification_time();
  } else if (trust.get_trust() != pb::TRUST_VERIFIED &&
             (replica_.get_held_groups() & ~trust.get_verified_groups(Comparison::kBlobs)).any()) {
    return false;
  }
  const auto has_stayed_verified = [&](const auto& entry) {
    return entry.second.verification_time < open_time && entry.second.answer_time > min_answer_time;
  };
  return peers_.get_last_removal_time() < open_time && !peers_.get_peers().empty() &&
         std::ranges::all_of(peers_.get_peers(), has_stayed_verified);
}

std::vector<Vote> GroupVerifier::list_votes(uint32_t group_index, Comparison comparison,
                                            Time earliest_start,
                                            std::optional<uint64_t> epoch) const {
  const pb::PlacementMap& map = *replica_.placement.get_map();
  std::vector<Vote> votes;
  for (const StoreIndex index : get_holders(map.groups(group_index))) {
    const std::string& node_id = map.stores(index).node_id();
    if (node_id == replica_.node_id)
      votes.push_back({index, replica_.trust.get_group_trust(group_index, comparison)});
    const SyncPeer* peer = peers_.find_peer(node_id);
    if (peer == nullptr) continue;
    const GroupScan& scan =
        (comparison == Comparison::kStates ? peer->state_scans : peer->scans)[group_index];
    if (scan.epoch == epoch.value_or(scan.epoch) && scan.start_time >= earliest_start &&
        scan.process_numbers == peers_.get_process_numbers(node_id))
      votes.push_back({index, scan.trust});
  }
  return votes;
}

void GroupVerifier::update_group_trust(uint32_t group_index, Comparison comparison) {
  if (replica_.trust.get_group_trust(group_index, comparison) == pb::TRUST_VERIFIED) return;
  const pb::PlacementGroup& group = replica_.placement.get_map()->groups(group_index);
  std::vector<Vote> votes =
      list_votes(group_index, comparison, replica_.disk.get_incarnation_start());
  std::erase_if(votes, [](const Vote& vote) { return vote.trust != pb::TRUST_VERIFIED; });
  if (!has_read_quorum(group, votes))
    votes = list_votes(group_index, comparison, get_settle_time());
  if (has_read_quorum(group, votes)) replica_.trust.mark_group_verified(group_index, comparison);
}

void GroupVerifier::update_trust() {
  const bool is_store_verified = replica_.trust.get_trust() == pb::TRUST_VERIFIED;
  const GroupSet groups =
      is_store_verified ? replica_.trust.get_unsynchronized_groups() : replica_.get_held_groups();
  for (const uint32_t group_index : to_group_indexes(groups)) {
    const pb::PlacementGroup& group = replica_.placement.get_map()->groups(group_index);
    for (const Comparison comparison : {Comparison::kStates, Comparison::kBlobs}) {
      update_group_trust(group_index, comparison);
      // Acknowledgements need not wait for the verification, but the end of a move must.
      if (comparison == Comparison::kBlobs &&
          replica_.trust.get_group_trust(group_index, comparison) != pb::TRUST_VERIFIED)
        continue;
      const std::vector<Vote> votes =
          list_votes(group_index, comparison, replica_.disk.get_incarnation_start(), group.epoch());
      if (has_read_quorum(group, votes)) replica_.trust.mark_compared(group_index, comparison);
    }
  }
  const GroupSet& verified_groups =
      replica_.trust.get_state().get_verified_groups(Comparison::kBlobs);
  // Without a group, no verified peer has shown that the store's map is the current one.
  if (!is_store_verified && (groups & ~verified_groups).none() &&
      (groups.any() || replica_.metadata.has_seen_current_map()) &&
      file_checker_.has_checked_files())
    replica_.trust.mark_verified();
  const uint64_t quarantine_id = replica_.disk.get_state().quarantine_id;
  if (quarantine_id != 0 && have_peers_stayed_verified())
    replica_.metadata.mark_quarantine_compared(quarantine_id);
}

}  // namespace cuckoo::store
