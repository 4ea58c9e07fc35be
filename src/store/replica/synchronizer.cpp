#include "store/replica/synchronizer.h"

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

}  // namespace

Synchronizer::Synchronizer(Replica& replica, Repairer& repairer)
    : replica_(replica), repairer_(repairer) {
  follow_peers();
}

Detached Synchronizer::follow_peers() {
  for (uint64_t round = 1;; ++round) {
    // One round starts at the earliest time at which its scans verify a restarted store.
    const Duration settle_delay =
        verifier_.get_settle_time() - replica_.environment.scheduler.now();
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
      SyncPeer& peer = peers_.find_or_add_peer(map->stores(index).node_id());
      const uint64_t round_count =
          group_peers.contains(index) ? kRoundsPerPoll : unrelated_round_count;
      const bool is_due =
          is_settling || peer.poll_round == 0 || round >= peer.poll_round + round_count;
      if (peer.is_busy || !is_due) continue;
      peer.poll_round = round;
      synchronize_peer(peer, map->stores(index));
    }
    peers_.remove_former_peers();
    waiting_groups_ = find_waiting_groups(replica_, peers_);
    replica_.peers.waiting_groups = waiting_groups_.groups;
  }
}

Detached Synchronizer::synchronize_peer(SyncPeer& peer, pb::PlacedStore store) {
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
  if (status) verifier_.update_trust();
  peer.is_busy = false;
}

Future<Status> Synchronizer::poll_peer(SyncPeer& peer, std::string node_id) {
  pb::PollChangesRequest request;
  request.set_incarnation(peer.last_poll.incarnation());
  *request.mutable_disk_version() = replica_.peers.disk_versions[node_id];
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
  if (response->has_disk_version())
    replica_.peers.disk_versions[node_id] = response->disk_version();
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

GroupSet Synchronizer::select_groups(const SyncPeer& peer, StoreIndex peer_index) const {
  const Time now = replica_.environment.scheduler.now();
  Time earliest_start = std::max(replica_.disk.get_incarnation_start(), now - kRescanInterval);
  if (replica_.trust.get_trust() != pb::TRUST_VERIFIED && now >= verifier_.get_settle_time()) {
    earliest_start = std::max(earliest_start, verifier_.get_settle_time());
  }
  const std::string& node_id = replica_.placement.get_map()->stores(peer_index).node_id();
  const auto numbers = peers_.get_process_numbers(node_id);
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

Future<GroupSet> Synchronizer::pull_takes(const SyncPeer& peer, std::vector<TakeId> take_ids,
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

Future<Status> Synchronizer::scan_peer(SyncPeer& peer, std::string node_id, GroupSet groups) {
  if (groups.none()) co_return Status();
  const MapPointer map = replica_.placement.get_map();
  const Time start_time = replica_.environment.scheduler.now();
  const auto numbers = peers_.get_process_numbers(node_id);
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
  verifier_.update_trust();
  const GroupSet failed_groups = co_await pull_takes(peer, *unsealed_takes, map);
  groups &= ~failed_groups;
  if (groups.none()) co_return Status();
  const Status status = co_await comparison.check_peer();
  if (!status) co_return status;
  record_scan(peer.scans);
  peer.stale_groups &= ~groups;
  co_return status;
}

}  // namespace cuckoo::store
