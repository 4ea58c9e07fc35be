#include "store/replica/synchronizer.h"

#include "store/client/concurrency.h"

namespace cuckoo::store {
namespace {

constexpr Duration kRoundInterval = 200ms;
constexpr uint64_t kRoundsPerPoll = 2;
/// Stores without a common group are polled only for their reachability and their map.
constexpr uint64_t kMaxUnrelatedPollsPerRound = 4;
constexpr Duration kPollTimeout = 1s;
/// A feed carries only changes made on its own store, so all others are found by scans.
constexpr Duration kRescanInterval = 10min;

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

bool Synchronizer::have_peers_stayed_intact() const {
  const Time start_time = replica_.get_incarnation_start();
  const auto is_intact = [&](const auto& entry) {
    return entry.second.intact_start_time < start_time && start_time < entry.second.intact_end_time;
  };
  return last_peer_removal_time_ < start_time && !peers_.empty() &&
         std::ranges::all_of(peers_, is_intact);
}

bool Synchronizer::is_peer_disconnected_from_etcd(const std::string& node_id) const {
  const auto peer = peers_.find(node_id);
  return peer != peers_.end() && peer->second.last_poll.is_disconnected_from_etcd();
}

std::optional<Time> Synchronizer::find_last_answer_time(const std::string& node_id) const {
  const auto peer = peers_.find(node_id);
  if (peer == peers_.end() || peer->second.intact_end_time == Time::min()) return std::nullopt;
  return peer->second.intact_end_time;
}

Detached Synchronizer::follow_peers() {
  for (uint64_t round = 1;; ++round) {
    co_await replica_.environment.scheduler.sleep_for(kRoundInterval);
    if (!replica_.is_loaded()) continue;
    const MapPointer map = replica_.get_placement().get_map();
    const std::set<StoreIndex> group_peers = find_group_peers();
    const uint64_t unrelated_round_count =
        std::max(kRoundsPerPoll, map->stores_size() / kMaxUnrelatedPollsPerRound);
    for (int index = 0; index < map->stores_size(); ++index) {
      if (map->stores(index).node_id() == replica_.node_id) continue;
      Peer& peer = peers_[map->stores(index).node_id()];
      const uint64_t round_count =
          group_peers.contains(index) ? kRoundsPerPoll : unrelated_round_count;
      if (peer.is_busy || (peer.poll_round != 0 && round < peer.poll_round + round_count)) continue;
      peer.poll_round = round;
      synchronize_peer(peer, map->stores(index));
    }
    remove_former_peers();
  }
}

std::set<StoreIndex> Synchronizer::find_group_peers() const {
  std::set<StoreIndex> indexes;
  for (const uint32_t group_index : to_group_indexes(replica_.get_held_groups())) {
    const pb::PlacementGroup& group = replica_.get_placement().get_map()->groups(group_index);
    indexes.insert(group.store_indexes().begin(), group.store_indexes().end());
  }
  return indexes;
}

void Synchronizer::remove_former_peers() {
  std::erase_if(peers_, [&](const auto& entry) {
    const auto& [node_id, peer] = entry;
    if (peer.is_busy || find_store(*replica_.get_placement().get_map(), node_id)) return false;
    replica_.set_peer_responsive(peer.address, true);
    last_peer_removal_time_ = replica_.environment.scheduler.now();
    return true;
  });
}

Detached Synchronizer::synchronize_peer(Peer& peer, pb::PlacedStore store) {
  if (peer.address != store.address()) replica_.set_peer_responsive(peer.address, true);
  peer.address = store.address();
  peer.is_busy = true;
  Status status = co_await poll_peer(peer);
  const auto index = find_store(*replica_.get_placement().get_map(), store.node_id());
  if (status && index) status = co_await scan_peer(peer, select_groups(peer, *index));
  if (status) update_trust();
  peer.is_busy = false;
}

Future<Status> Synchronizer::poll_peer(Peer& peer) {
  pb::PollChangesRequest request;
  request.set_incarnation(peer.last_poll.incarnation());
  *request.mutable_write_mark() = peer.last_poll.write_mark();
  request.set_cursor(peer.last_poll.cursor());
  *request.mutable_groups() = to_group_indexes(replica_.get_held_groups());
  const Time request_time = replica_.environment.scheduler.now();
  auto response = co_await replica_.environment.transport.call<pb::PollChangesResponse>(
      peer.address, request, kPollTimeout);
  replica_.set_peer_responsive(peer.address, static_cast<bool>(response));
  if (!response) co_return response.error();
  peer.intact_start_time = replica_.environment.scheduler.now() -
                           std::chrono::milliseconds(response->intact_duration_ms());
  peer.intact_end_time = request_time;
  PlacementCache& placement = replica_.get_placement();
  if (response->map_version() > placement.get_version()) co_await placement.fetch_map(peer.address);
  if (response->map_version() > placement.get_version()) {
    co_return Error{ErrorCode::kUnavailable, "the peer's placement map could not be fetched"};
  }
  const Status status = co_await merge_page(response->states());
  if (!status) co_return status;
  if (response->has_gap()) peer.stale_groups.set();
  response->clear_states();
  peer.last_poll = *response;
  co_return status;
}

GroupSet Synchronizer::select_groups(const Peer& peer, StoreIndex peer_index) const {
  const Time now = replica_.environment.scheduler.now();
  Time earliest_start = std::max(replica_.get_incarnation_start(), now - kRescanInterval);
  if (replica_.get_trust() != pb::TRUST_VERIFIED && now >= get_settle_time()) {
    earliest_start = std::max(earliest_start, get_settle_time());
  }
  GroupSet groups;
  for (uint32_t group_index = 0; group_index < kGroupCount; ++group_index) {
    if (!replica_.get_held_groups()[group_index]) continue;
    const pb::PlacementGroup& group = replica_.get_placement().get_map()->groups(group_index);
    const GroupScan& scan = peer.scans[group_index];
    const bool is_outdated = scan.epoch != group.epoch() || scan.start_time < earliest_start ||
                             scan.trust != peer.last_poll.trust() || peer.stale_groups[group_index];
    if (is_outdated && std::ranges::count(group.store_indexes(), peer_index) != 0) {
      groups.set(group_index);
    }
  }
  return groups;
}

/// Advances `request` past the peer's last take, and appends the open ones to `open_takes`.
Future<Status> Synchronizer::copy_states(const Peer& peer, pb::ScanStatesRequest& request,
                                         std::vector<TakeId>& open_takes) {
  while (true) {
    const auto page = co_await replica_.environment.transport.call<pb::ScanStatesResponse>(
        peer.address, request, kStoreCallTimeout);
    if (!page) co_return page.error();
    if (page->incarnation() != peer.last_poll.incarnation()) {
      co_return Error{ErrorCode::kUnavailable, "the peer restarted during the scan"};
    }
    const Status status = co_await merge_page(page->states());
    if (!status || page->states().empty()) co_return status;
    for (const pb::TakeState& state : page->states()) {
      if (is_open(state)) open_takes.push_back(to_take_id(state.take()));
    }
    for (const pb::TakeKey& take : page->unrevised_takes()) open_takes.push_back(to_take_id(take));
    *request.mutable_start_after() = page->states().rbegin()->take();
  }
}

Future<Status> Synchronizer::scan_peer(Peer& peer, GroupSet groups) {
  if (groups.none()) co_return Status();
  const MapPointer map = replica_.get_placement().get_map();
  const Time start_time = replica_.environment.scheduler.now();
  pb::ScanStatesRequest request;
  request.set_map_version(map->version());
  *request.mutable_groups() = to_group_indexes(groups);
  const auto record_scan = [&](GroupScans& scans) {
    for (const uint32_t group_index : request.groups()) {
      scans[group_index] = {map->groups(group_index).epoch(), peer.last_poll.trust(), start_time};
    }
  };
  std::vector<TakeId> open_takes;
  Status status = co_await copy_states(peer, request, open_takes);
  if (!status) co_return status;
  record_scan(peer.state_scans);
  update_trust();

  // Copying audio can take minutes, and the states of newly moved groups must not wait for it.
  const auto pull_take = [&](size_t index) {
    if (replica_.get_placement().get_map() == map)
      return repairer_.pull_take(open_takes[index], peer.address);
    return make_ready_future(Status(Error{ErrorCode::kConflict, "the placement map has changed"}));
  };
  status = co_await run_concurrently(open_takes.size(), kBackgroundConcurrency, pull_take);
  // One more request shows that the peer kept its disk through the pulls.
  if (status) status = co_await copy_states(peer, request, open_takes);
  if (!status) co_return status;
  record_scan(peer.scans);
  peer.stale_groups &= ~groups;
  co_return status;
}

Future<Status> Synchronizer::merge_page(
    const google::protobuf::RepeatedPtrField<pb::TakeState>& states) {
  if (states.empty()) return make_ready_future(Status());
  return replica_.run_write([&states](DiskTransaction& transaction) {
    for (const pb::TakeState& state : states) apply_state(transaction, state);
  });
}

/// The previous incarnation may have acknowledged a chunk that is still on its way to the second
/// replica. After this time that chunk has arrived, or the acknowledgement no longer counts.
Time Synchronizer::get_settle_time() const {
  return replica_.get_incarnation_start() + kAppendSettleTime;
}

bool Synchronizer::has_scanned_quorum(uint32_t group_index, Time earliest_start,
                                      pb::Trust lowest_trust, GroupScans Peer::* scans) const {
  const pb::PlacementMap& map = *replica_.get_placement().get_map();
  const pb::PlacementGroup& group = map.groups(group_index);
  std::vector<Vote> votes;
  for (const StoreIndex index : get_holders(group)) {
    const std::string& node_id = map.stores(index).node_id();
    if (node_id == replica_.node_id) votes.push_back({index, replica_.get_trust()});
    const auto peer = peers_.find(node_id);
    if (peer == peers_.end()) continue;
    const GroupScan& scan = (peer->second.*scans)[group_index];
    if (scan.epoch == group.epoch() && scan.start_time >= earliest_start) {
      votes.push_back({index, scan.trust});
    }
  }
  return has_read_quorum(map, group, votes, lowest_trust);
}

void Synchronizer::update_trust() {
  const bool is_verified = replica_.get_trust() == pb::TRUST_VERIFIED;
  const GroupSet groups =
      is_verified ? replica_.get_unsynchronized_groups() : replica_.get_held_groups();
  const Time start_time = replica_.get_incarnation_start();
  const pb::Trust lowest_trust = is_verified ? pb::TRUST_VERIFIED : pb::TRUST_UNCHECKED;
  bool has_compared_all = true;
  for (const uint32_t group_index : to_group_indexes(groups)) {
    if (has_scanned_quorum(group_index, start_time, lowest_trust, &Peer::state_scans)) {
      replica_.mark_fences_known(group_index);
    }
    if (is_verified && has_scanned_quorum(group_index, start_time, lowest_trust)) {
      replica_.mark_synchronized(group_index);
    }
    has_compared_all &= has_scanned_quorum(group_index, get_settle_time(), lowest_trust);
  }
  if (!is_verified && has_compared_all && repairer_.has_checked_files()) replica_.mark_verified();
}

}  // namespace cuckoo::store
