#include "store/replica/synchronizer.h"

#include "base/log.h"
#include "store/client/concurrency.h"
#include "store/replica/take_visitor.h"

namespace cuckoo::store {
namespace {

constexpr Duration kFirstRoundDelay = 20ms;
constexpr Duration kRoundInterval = 200ms;
constexpr uint64_t kRoundsPerPoll = 2;
/// Stores without a common group are polled only for their reachability and their map.
constexpr uint64_t kMaxUnrelatedPollsPerRound = 4;
constexpr Duration kPollTimeout = 1s;
/// A feed carries only changes made on its own store, so all others are found by scans.
constexpr Duration kRescanInterval = 10min;
/// A quorum with an unverified store verifies none this soon after a restart, so that peers and
/// etcd can first reveal a disk that is older.
constexpr Duration kSettleDuration = 5s;
constexpr Duration kUnprovenReportDuration = 1h;

}  // namespace

Synchronizer::Synchronizer(Replica& replica, Repairer& repairer)
    : replica_(replica), repairer_(repairer) {
  follow_peers();
}

int64_t Synchronizer::get_peer_retention_cutoff_unix_ms() const {
  int64_t cutoff_unix_ms = 0;
  for (const auto& [node_id, peer] : peers_) {
    cutoff_unix_ms = std::max(cutoff_unix_ms, peer.last_poll.retention_cutoff_unix_ms());
  }
  return cutoff_unix_ms;
}

bool Synchronizer::have_peers_stayed_verified() const {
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
  return last_peer_removal_time_ < open_time && !peers_.empty() &&
         std::ranges::all_of(peers_, has_stayed_verified);
}

size_t Synchronizer::count_unproven_groups() const {
  const Time now = replica_.environment.scheduler.now();
  return now < last_unproven_time_ + kUnprovenReportDuration ? unproven_groups_.count() : 0;
}

bool Synchronizer::is_peer_disconnected_from_etcd(const std::string& node_id) const {
  const auto peer = peers_.find(node_id);
  return peer != peers_.end() && peer->second.last_poll.is_disconnected_from_etcd();
}

std::optional<Time> Synchronizer::find_last_answer_time(const pb::PlacedStore& store) const {
  const auto peer = peers_.find(store.node_id());
  if (peer == peers_.end() || peer->second.address != store.address() ||
      peer->second.answer_time == Time::min())
    return std::nullopt;
  return peer->second.answer_time;
}

Detached Synchronizer::follow_peers() {
  for (uint64_t round = 1;; ++round) {
    // One round starts at the earliest time at which its scans verify a restarted store.
    const Duration settle_delay = get_settle_time() - replica_.environment.scheduler.now();
    const bool is_settling = replica_.trust.get_trust() != pb::TRUST_VERIFIED &&
                             settle_delay > 0s && settle_delay < 2 * kRoundInterval;
    const Duration delay = round == 1 ? kFirstRoundDelay : kRoundInterval;
    co_await replica_.environment.scheduler.sleep_for(is_settling ? settle_delay : delay);
    if (!replica_.can_poll()) continue;
    const MapPointer map = replica_.placement.get_map();
    const std::set<StoreIndex> group_peers = find_holders(*map, replica_.get_held_groups());
    const uint64_t unrelated_round_count =
        std::max(kRoundsPerPoll, map->stores_size() / kMaxUnrelatedPollsPerRound);
    for (int index = 0; index < map->stores_size(); ++index) {
      if (map->stores(index).node_id() == replica_.node_id) continue;
      Peer& peer = peers_[map->stores(index).node_id()];
      const uint64_t round_count =
          group_peers.contains(index) ? kRoundsPerPoll : unrelated_round_count;
      const bool is_due =
          is_settling || peer.poll_round == 0 || round >= peer.poll_round + round_count;
      if (peer.is_busy || !is_due) continue;
      peer.poll_round = round;
      synchronize_peer(peer, map->stores(index));
    }
    remove_former_peers();
    update_waiting_groups();
  }
}

void Synchronizer::remove_former_peers() {
  std::erase_if(peers_, [&](const auto& entry) {
    const auto& [node_id, peer] = entry;
    if (peer.is_busy || find_store(*replica_.placement.get_map(), node_id)) return false;
    replica_.peers.set_responsive(peer.address, true);
    last_peer_removal_time_ = replica_.environment.scheduler.now();
    return true;
  });
}

Detached Synchronizer::synchronize_peer(Peer& peer, pb::PlacedStore store) {
  if (peer.address != store.address()) {
    replica_.peers.set_responsive(peer.address, true);
    peer.answer_time = Time::min();
  }
  peer.address = store.address();
  peer.is_busy = true;
  Status status = co_await poll_peer(peer, store.node_id());
  const auto index = find_store(*replica_.placement.get_map(), store.node_id());
  if (status && index)
    status = co_await scan_peer(peer, store.node_id(), select_groups(peer, *index));
  if (status) update_trust();
  peer.is_busy = false;
}

Future<Status> Synchronizer::poll_peer(Peer& peer, std::string node_id) {
  pb::PollChangesRequest request;
  request.set_incarnation(peer.last_poll.incarnation());
  *request.mutable_disk_version() = peer.disk_version;
  for (const std::string& id : {replica_.node_id, node_id})
    (*request.mutable_process_numbers())[id] = replica_.processes.get_number(id);
  *request.mutable_accepted_losses() = replica_.losses.get_losses();
  request.set_cursor(peer.last_poll.cursor());
  *request.mutable_groups() = to_group_indexes(replica_.get_held_groups());
  const Time request_time = replica_.environment.scheduler.now();
  auto response = co_await replica_.environment.transport.call<pb::PollChangesResponse>(
      peer.address, request, kPollTimeout);
  replica_.peers.set_responsive(peer.address, static_cast<bool>(response));
  if (!response) co_return response.error();
  replica_.trust.observe_poll(node_id, *response);
  if (!replica_.can_poll()) co_return replica_.make_unloaded_error();
  peer.verification_time = response->trust() != pb::TRUST_VERIFIED
                               ? Time::max()
                               : replica_.environment.scheduler.now() -
                                     std::chrono::milliseconds(response->verified_duration_ms());
  peer.answer_time = request_time;
  if (response->has_disk_version()) peer.disk_version = response->disk_version();
  replica_.trust.merge_process_numbers(response->process_numbers());
  PlacementCache& placement = replica_.placement;
  if (response->map_version() > placement.get_version()) co_await placement.fetch_map(peer.address);
  if (response->map_version() > placement.get_version()) {
    co_return Error{ErrorCode::kUnavailable, "the peer's placement map could not be fetched"};
  }
  const Status status = co_await merge_state_page(replica_, response->states());
  if (!status) co_return status;
  replica_.metadata.merge_revision_floor(response->revision_floor());
  if (response->has_gap()) peer.stale_groups.set();
  response->clear_states();
  peer.last_poll = *response;
  co_return status;
}

GroupSet Synchronizer::select_groups(const Peer& peer, StoreIndex peer_index) const {
  const Time now = replica_.environment.scheduler.now();
  Time earliest_start = std::max(replica_.disk.get_incarnation_start(), now - kRescanInterval);
  if (replica_.trust.get_trust() != pb::TRUST_VERIFIED && now >= get_settle_time()) {
    earliest_start = std::max(earliest_start, get_settle_time());
  }
  const std::string& node_id = replica_.placement.get_map()->stores(peer_index).node_id();
  const auto numbers = get_process_numbers(node_id);
  const ProcessNumbers& peer_numbers = peer.last_poll.process_numbers();
  GroupSet groups;
  // Until the peer has registered this process, it can form a quorum with an earlier one.
  if (numbers != std::pair(get_process_number(peer_numbers, replica_.node_id),
                           get_process_number(peer_numbers, node_id)))
    return groups;
  for (uint32_t group_index = 0; group_index < kGroupCount; ++group_index) {
    if (!replica_.get_held_groups()[group_index]) continue;
    const pb::PlacementGroup& group = replica_.placement.get_map()->groups(group_index);
    const GroupScan& scan = peer.scans[group_index];
    const bool is_outdated = scan.epoch != group.epoch() || scan.start_time < earliest_start ||
                             scan.trust != get_group_trust(peer.last_poll, group_index) ||
                             scan.process_numbers != numbers || peer.stale_groups[group_index];
    if (is_outdated && std::ranges::count(group.store_indexes(), peer_index) != 0) {
      groups.set(group_index);
    }
  }
  return groups;
}

bool Synchronizer::has_group_moved_since(const pb::PlacementMap& map) const {
  const pb::PlacementMap& current_map = *replica_.placement.get_map();
  return &current_map != &map &&
         std::ranges::any_of(
             to_group_indexes(replica_.get_held_groups()), [&](uint32_t group_index) {
               return current_map.groups(group_index).epoch() != map.groups(group_index).epoch();
             });
}

Future<GroupSet> Synchronizer::pull_takes(const Peer& peer, std::vector<TakeId> take_ids,
                                          MapPointer map) {
  GroupSet failed_groups;
  bool has_timed_out = false;
  const auto pull_take = [&](size_t index) -> Future<Status> {
    const uint32_t group_index = get_group_index(take_ids[index].room_id);
    // Copying audio can take minutes, and the states of newly moved groups must not wait for it.
    if (has_timed_out || has_group_moved_since(*map)) failed_groups.set(group_index);
    if (failed_groups[group_index]) co_return Status();
    const Status status = co_await repairer_.pull_take(take_ids[index], peer.address);
    if (!status) failed_groups.set(group_index);
    has_timed_out |= status.has_error(ErrorCode::kUnknownOutcome);
    co_return Status();
  };
  std::ignore = co_await run_concurrently(take_ids.size(), kBackgroundConcurrency, pull_take);
  co_return failed_groups;
}

Future<Status> Synchronizer::scan_peer(Peer& peer, std::string node_id, GroupSet groups) {
  if (groups.none()) co_return Status();
  const MapPointer map = replica_.placement.get_map();
  const Time start_time = replica_.environment.scheduler.now();
  const auto numbers = get_process_numbers(node_id);
  const auto record_scan = [&](GroupScans& scans) {
    for (const uint32_t group_index : to_group_indexes(groups)) {
      scans[group_index] = {map->groups(group_index).epoch(),
                            get_group_trust(peer.last_poll, group_index), start_time, numbers};
    }
  };
  StateComparison comparison(replica_, peer.address, peer.last_poll.incarnation());
  const auto unsealed_takes = co_await comparison.copy_states(groups, map->version());
  compared_state_count_ += comparison.get_copied_state_count();
  if (!unsealed_takes) co_return unsealed_takes.error();
  record_scan(peer.state_scans);
  update_trust();
  const GroupSet failed_groups = co_await pull_takes(peer, *unsealed_takes, map);
  groups &= ~failed_groups;
  if (groups.none()) co_return Status();
  const Status status = co_await comparison.check_peer();
  if (!status) co_return status;
  record_scan(peer.scans);
  peer.stale_groups &= ~groups;
  co_return status;
}

std::pair<uint64_t, uint64_t> Synchronizer::get_process_numbers(const std::string& node_id) const {
  const ProcessRegistry& processes = replica_.processes;
  return {processes.get_number(replica_.node_id), processes.get_number(node_id)};
}

Time Synchronizer::get_settle_time() const {
  return replica_.disk.get_incarnation_start() + kSettleDuration;
}

std::vector<Vote> Synchronizer::list_votes(uint32_t group_index, Comparison comparison,
                                           Time earliest_start,
                                           std::optional<uint64_t> epoch) const {
  const pb::PlacementMap& map = *replica_.placement.get_map();
  std::vector<Vote> votes;
  for (const StoreIndex index : get_holders(map.groups(group_index))) {
    const std::string& node_id = map.stores(index).node_id();
    if (node_id == replica_.node_id)
      votes.push_back({index, replica_.trust.get_group_trust(group_index, comparison)});
    const auto peer = peers_.find(node_id);
    if (peer == peers_.end()) continue;
    const GroupScan& scan = (comparison == Comparison::kStates ? peer->second.state_scans
                                                               : peer->second.scans)[group_index];
    if (scan.epoch == epoch.value_or(scan.epoch) && scan.start_time >= earliest_start &&
        scan.process_numbers == get_process_numbers(node_id))
      votes.push_back({index, scan.trust});
  }
  return votes;
}

void Synchronizer::update_group_trust(uint32_t group_index, Comparison comparison) {
  if (replica_.trust.get_group_trust(group_index, comparison) == pb::TRUST_VERIFIED) return;
  const pb::PlacementGroup& group = replica_.placement.get_map()->groups(group_index);
  std::vector<Vote> votes =
      list_votes(group_index, comparison, replica_.disk.get_incarnation_start());
  std::erase_if(votes, [](const Vote& vote) { return vote.trust != pb::TRUST_VERIFIED; });
  if (!has_read_quorum(group, votes))
    votes = list_votes(group_index, comparison, get_settle_time());
  if (!has_read_quorum(group, votes)) return;
  replica_.trust.mark_group_verified(group_index, comparison);
  if (!depends_on_unverified_disk(group, votes)) return;
  if (count_unproven_groups() == 0) {
    unproven_groups_.reset();
    log_error(
        "store {} rebuilds a placement group in which one replica is empty and a second is not "
        "verified. If that one's disk is an older one, writes that only those two had are missing. "
        "Keep the empty store's former disk (docs/runbooks/store-down.md)",
        replica_.node_id);
  }
  unproven_groups_.set(group_index);
  last_unproven_time_ = replica_.environment.scheduler.now();
}

void Synchronizer::update_trust() {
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
  if (!is_store_verified && (groups & ~verified_groups).none() && file_checker_.has_checked_files())
    replica_.trust.mark_verified();
  const uint64_t quarantine_id = replica_.disk.get_state().quarantine_id;
  if (quarantine_id != 0 && have_peers_stayed_verified())
    replica_.metadata.mark_quarantine_compared(quarantine_id);
}

void Synchronizer::update_waiting_groups() {
  const MapPointer map = replica_.placement.get_map();
  const TrustState& trust = replica_.trust.get_state();
  // By store index. A peer that has not been polled yet counts as recovering.
  std::vector<const pb::PollChangesResponse*> polls(map->stores_size());
  std::vector<bool> is_silent(map->stores_size());
  bool is_healthy = trust.get_trust() == pb::TRUST_VERIFIED;
  for (int index = 0; index < map->stores_size(); ++index) {
    const auto peer = peers_.find(map->stores(index).node_id());
    if (peer == peers_.end()) continue;
    polls[index] = &peer->second.last_poll;
    is_silent[index] = replica_.peers.unresponsive_addresses.contains(peer->second.address);
    is_healthy &= !is_silent[index] && polls[index]->trust() == pb::TRUST_VERIFIED;
  }
  waiting_group_counts_.clear();
  GroupSet waiting_groups;
  std::vector<Vote> votes;
  for (const uint32_t group_index :
       to_group_indexes(is_healthy ? GroupSet() : replica_.get_held_groups())) {
    votes.clear();
    for (const StoreIndex index : map->groups(group_index).store_indexes()) {
      if (is_silent[index]) continue;
      votes.push_back({index, polls[index] != nullptr
                                  ? get_group_trust(*polls[index], group_index)
                                  : trust.get_group_trust(group_index, Comparison::kBlobs)});
    }
    for (const StoreIndex index : find_awaited_stores(map->groups(group_index), votes)) {
      ++waiting_group_counts_[map->stores(index).node_id()];
      waiting_groups.set(group_index);
    }
  }
  replica_.peers.waiting_groups = waiting_groups;
}

}  // namespace cuckoo::store
