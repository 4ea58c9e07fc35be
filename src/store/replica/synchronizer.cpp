#include "store/replica/synchronizer.h"

#include "store/client/concurrency.h"

namespace cuckoo::store {
namespace {

constexpr Duration kRoundInterval = 200ms;
constexpr uint64_t kRoundsPerPoll = 2;
/// Stores without a common group are polled only for their reachability and their map.
constexpr uint64_t kMaxUnrelatedPollsPerRound = 4;
/// A kept mark must reach a restarted store before its comparison can end.
constexpr uint64_t kMaxRoundsPerMarkPoll = 15;
constexpr Duration kPollTimeout = 1s;
/// A feed carries only changes made on its own store, so all others are found by scans.
constexpr Duration kRescanInterval = 10min;
/// A store's silence counts from its last report, which can precede its death by this long.
constexpr Duration kMaxReportAge = 1s;

}  // namespace

Synchronizer::Synchronizer(Replica& replica, Repairer& repairer,
                           const cluster::NodeDirectory& directory)
    : replica_(replica), repairer_(repairer), directory_(directory) {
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
  return !was_peer_removed() && !peers_.empty() && std::ranges::all_of(peers_, is_intact);
}

bool Synchronizer::was_peer_removed() const {
  return last_peer_removal_time_ >= replica_.get_incarnation_start() ||
         std::ranges::any_of(peers_, [&](const auto& entry) {
           return !find_store(*replica_.get_placement().get_map(), entry.first);
         });
}

pb::Quarantine Synchronizer::describe_quarantine(uint64_t quarantine_id) const {
  pb::Quarantine quarantine;
  quarantine.set_id(quarantine_id);
  for (const auto& [node_id, peer] : peers_)
    (*quarantine.mutable_damaged_incarnations())[node_id] = peer.last_poll.damaged_incarnation();
  return quarantine;
}

bool Synchronizer::are_peers_unchanged(const pb::Quarantine& quarantine) const {
  return std::ranges::all_of(quarantine.damaged_incarnations(), [&](const auto& entry) {
    const auto peer = peers_.find(entry.first);
    return peer != peers_.end() &&
           peer->second.intact_end_time > replica_.get_incarnation_start() &&
           peer->second.last_poll.trust() == pb::TRUST_VERIFIED &&
           peer->second.last_poll.damaged_incarnation() == entry.second;
  });
}

bool Synchronizer::is_peer_disconnected_from_etcd(const std::string& node_id) const {
  const auto peer = peers_.find(node_id);
  return peer != peers_.end() && peer->second.last_poll.is_disconnected_from_etcd();
}

std::optional<Time> Synchronizer::find_last_answer_time(const pb::PlacedStore& store) const {
  const auto peer = peers_.find(store.node_id());
  if (peer == peers_.end() || peer->second.address != store.address() ||
      peer->second.intact_end_time == Time::min())
    return std::nullopt;
  return peer->second.intact_end_time;
}

Detached Synchronizer::follow_peers() {
  for (uint64_t round = 1;; ++round) {
    // One round starts at the earliest time at which its scans verify a restarted store.
    const Duration settle_delay = get_settle_time() - replica_.environment.scheduler.now();
    const bool is_settling = replica_.get_trust() != pb::TRUST_VERIFIED && settle_delay > 0s &&
                             settle_delay < 2 * kRoundInterval;
    co_await replica_.environment.scheduler.sleep_for(is_settling ? settle_delay : kRoundInterval);
    if (!replica_.is_loaded()) continue;
    const MapPointer map = replica_.get_placement().get_map();
    mark_recorder_.observe_map(*map);
    const std::set<StoreIndex> group_peers = find_holders(*map, replica_.get_held_groups());
    const uint64_t unrelated_round_count =
        std::max(kRoundsPerPoll, map->stores_size() / kMaxUnrelatedPollsPerRound);
    for (int index = 0; index < map->stores_size(); ++index) {
      if (map->stores(index).node_id() == replica_.node_id) continue;
      Peer& peer = peers_[map->stores(index).node_id()];
      uint64_t round_count = group_peers.contains(index) ? kRoundsPerPoll : unrelated_round_count;
      if (round_count > kMaxRoundsPerMarkPoll &&
          mark_keeper_.has_marks(map->stores(index).node_id()))
        round_count = kMaxRoundsPerMarkPoll;
      const bool is_due =
          is_settling || peer.poll_round == 0 || round >= peer.poll_round + round_count;
      if (peer.is_busy || !is_due) continue;
      peer.poll_round = round;
      synchronize_peer(peer, map->stores(index));
    }
    remove_former_peers();
    mark_keeper_.release_removed_stores();
  }
}

void Synchronizer::remove_former_peers() {
  std::erase_if(peers_, [&](const auto& entry) {
    const auto& [node_id, peer] = entry;
    if (peer.is_busy || find_store(*replica_.get_placement().get_map(), node_id)) return false;
    replica_.set_peer_responsive(peer.address, true);
    replica_.peer_histories.remove_peer(node_id);
    last_peer_removal_time_ = replica_.environment.scheduler.now();
    return true;
  });
}

Detached Synchronizer::synchronize_peer(Peer& peer, pb::PlacedStore store) {
  if (peer.address != store.address()) {
    replica_.set_peer_responsive(peer.address, true);
    peer.intact_end_time = Time::min();
  }
  peer.address = store.address();
  peer.is_busy = true;
  Status status = co_await poll_peer(peer, store.node_id());
  const auto index = find_store(*replica_.get_placement().get_map(), store.node_id());
  if (status && index) status = co_await scan_peer(peer, select_groups(peer, *index));
  if (status) update_trust();
  peer.is_busy = false;
}

Future<Status> Synchronizer::poll_peer(Peer& peer, std::string node_id) {
  pb::PollChangesRequest request;
  request.set_incarnation(peer.last_poll.incarnation());
  *request.mutable_write_mark() = peer.last_poll.write_mark();
  mark_keeper_.add_kept_marks(node_id, request);
  *request.mutable_replaced_incarnations() =
      replica_.peer_histories.get_history(node_id).replaced_incarnations();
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
  mark_recorder_.observe_mark(node_id, response->write_mark());
  replica_.peer_histories.apply_poll(node_id, *response);
  mark_keeper_.apply_poll(node_id, request, *response);
  PlacementCache& placement = replica_.get_placement();
  if (response->map_version() > placement.get_version()) co_await placement.fetch_map(peer.address);
  if (response->map_version() > placement.get_version()) {
    co_return Error{ErrorCode::kUnavailable, "the peer's placement map could not be fetched"};
  }
  const Status status = co_await merge_page(response->states());
  if (!status) co_return status;
  replica_.raise_revision_floor(response->revision_floor());
  if (response->has_gap()) peer.stale_groups.set();
  response->clear_states();
  if (response->write_mark().incarnation() == 0)
    *response->mutable_write_mark() = request.write_mark();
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
                             scan.trust != get_group_trust(peer.last_poll, group_index) ||
                             peer.stale_groups[group_index];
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

bool Synchronizer::has_group_moved_since(const pb::PlacementMap& map) const {
  const pb::PlacementMap& current_map = *replica_.get_placement().get_map();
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

Future<Status> Synchronizer::scan_peer(Peer& peer, GroupSet groups) {
  if (groups.none()) co_return Status();
  const MapPointer map = replica_.get_placement().get_map();
  const Time start_time = replica_.environment.scheduler.now();
  pb::ScanStatesRequest request;
  request.set_map_version(map->version());
  *request.mutable_groups() = to_group_indexes(groups);
  const auto record_scan = [&](GroupScans& scans) {
    for (const uint32_t group_index : to_group_indexes(groups)) {
      scans[group_index] = {map->groups(group_index).epoch(),
                            get_group_trust(peer.last_poll, group_index), start_time,
                            peer.last_poll.accepts_data_loss()};
    }
  };
  std::vector<TakeId> open_takes;
  Status status = co_await copy_states(peer, request, open_takes);
  if (!status) co_return status;
  record_scan(peer.state_scans);
  update_trust();
  const GroupSet failed_groups = co_await pull_takes(peer, open_takes, map);
  groups &= ~failed_groups;
  if (groups.none()) co_return status;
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

std::vector<Vote> Synchronizer::list_votes(uint32_t group_index, Comparison comparison,
                                           Time earliest_start,
                                           std::optional<uint64_t> epoch) const {
  const pb::PlacementMap& map = *replica_.get_placement().get_map();
  std::vector<Vote> votes;
  for (const StoreIndex index : get_holders(map.groups(group_index))) {
    const std::string& node_id = map.stores(index).node_id();
    if (node_id == replica_.node_id) {
      votes.push_back(
          {index, replica_.get_group_trust(group_index, comparison), replica_.accepts_data_loss()});
    }
    const auto peer = peers_.find(node_id);
    if (peer == peers_.end()) continue;
    const GroupScan& scan = (comparison == Comparison::kStates ? peer->second.state_scans
                                                               : peer->second.scans)[group_index];
    if (scan.epoch == epoch.value_or(scan.epoch) && scan.start_time >= earliest_start) {
      votes.push_back({index, scan.trust, scan.accepts_data_loss});
    }
  }
  return votes;
}

MapPointer Synchronizer::get_map_with_silent_peers() const {
  MapPointer map = replica_.get_placement().get_map();
  const Time start_time = replica_.get_incarnation_start();
  if (replica_.get_trust() == pb::TRUST_VERIFIED || !directory_.is_connected() ||
      replica_.environment.scheduler.now() <
          start_time + replica_.options.absent_timeout - kMaxReportAge)
    return map;
  for (int index = 0; index < map->stores_size(); ++index) {
    const pb::PlacedStore& store = map->stores(index);
    if (!is_present(store) || directory_.find_node(store.node_id()) != nullptr ||
        find_last_answer_time(store) >= start_time)
      continue;
    const auto changed_map = std::make_shared<pb::PlacementMap>(*map);
    changed_map->mutable_stores(index)->set_presence(pb::PRESENCE_ABSENT);
    map = changed_map;
  }
  return map;
}

void Synchronizer::update_group_trust(const pb::PlacementMap& map, uint32_t group_index,
                                      Comparison comparison) {
  if (replica_.get_group_trust(group_index, comparison) == pb::TRUST_VERIFIED) return;
  // A move since the restart adds nothing to what the earlier incarnations have acknowledged.
  const pb::PlacementGroup sets = evidence_.get_inherited_sets(group_index);
  const std::vector<Vote> votes = list_votes(group_index, comparison, get_settle_time());
  const bool has_quorum = has_read_quorum(map, sets, votes);
  if (!has_quorum) {
    if (!evidence_.is_checked() || !has_read_quorum(map, sets, votes, pb::TRUST_UNCHECKED)) return;
    evidence_.reserve_unknown_revisions();
  }
  replica_.mark_group_verified(group_index, comparison, !has_quorum);
}

void Synchronizer::update_trust() {
  const bool is_store_verified = replica_.get_trust() == pb::TRUST_VERIFIED;
  const GroupSet groups =
      is_store_verified ? replica_.get_unsynchronized_groups() : replica_.get_held_groups();
  const MapPointer map_pointer = get_map_with_silent_peers();
  const pb::PlacementMap& map = *map_pointer;
  for (const uint32_t group_index : to_group_indexes(groups)) {
    update_group_trust(map, group_index, Comparison::kStates);
    update_group_trust(map, group_index, Comparison::kBlobs);
    const bool is_verified =
        replica_.get_group_trust(group_index, Comparison::kBlobs) == pb::TRUST_VERIFIED;
    const auto has_scanned_quorum = [&](Comparison comparison) {
      const pb::PlacementGroup& group = map.groups(group_index);
      return has_read_quorum(
          map, group,
          list_votes(group_index, comparison, replica_.get_incarnation_start(), group.epoch()),
          is_verified ? pb::TRUST_VERIFIED : pb::TRUST_UNCHECKED);
    };
    if (has_scanned_quorum(Comparison::kStates)) replica_.mark_fences_known(group_index);
    if (is_verified && has_scanned_quorum(Comparison::kBlobs))
      replica_.mark_synchronized(group_index);
  }
  if (!is_store_verified && (groups & ~replica_.get_verified_groups(Comparison::kBlobs)).none() &&
      repairer_.has_checked_files())
    replica_.mark_verified();
}

}  // namespace cuckoo::store
