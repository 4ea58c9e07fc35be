#include "store/client/store_administration.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "store/client/placement_map.h"

namespace cuckoo::store {
namespace {

pb::StoreState get_store_state(const pb::PlacedStore& store, const pb::StoreReport& report,
                               uint32_t group_count, bool is_in_changing_group) {
  if (store.presence() == pb::PRESENCE_LOST) return pb::STORE_STATE_LOST;
  if (store.presence() == pb::PRESENCE_ABSENT) return pb::STORE_STATE_ABSENT;
  if (store.is_draining()) {
    const bool is_empty = group_count == 0 && !is_in_changing_group && !report.has_takes();
    return is_empty ? pb::STORE_STATE_DRAINED : pb::STORE_STATE_DRAINING;
  }
  const bool is_current = report.trust() == pb::TRUST_VERIFIED && !is_in_changing_group &&
                          report.incomplete_take_count() == 0 && store.joining_version() == 0;
  return is_current ? pb::STORE_STATE_ACTIVE : pb::STORE_STATE_CATCHING_UP;
}

/// Returns the most groups that one present store reports as waiting for store `node_id`.
uint32_t count_waiting_groups(const PlacementSnapshot& snapshot, const std::string& node_id) {
  uint32_t group_count = 0;
  for (const pb::PlacedStore& store : snapshot.map->stores()) {
    const auto report = snapshot.reports.find(store.node_id());
    if (!is_present(store) || report == snapshot.reports.end()) continue;
    const auto entry = report->second.waiting_group_counts().find(node_id);
    if (entry != report->second.waiting_group_counts().end())
      group_count = std::max(group_count, entry->second);
  }
  return group_count;
}

/// Changes nothing if too few other stores would remain. `store` is an entry of `map`.
Status start_drain(const pb::PlacementMap& map, pb::PlacedStore& store, uint64_t disk_id) {
  const auto remaining_count = std::ranges::count_if(
      map.stores(), [&](const auto& other) { return &other != &store && accepts_groups(other); });
  if (std::cmp_less(remaining_count, kReplicaCount)) {
    return Error{ErrorCode::kConflict,
                 fmt::format("only {} stores would remain for {} replicas: add a store first",
                             remaining_count, kReplicaCount)};
  }
  store.set_is_draining(true);
  store.set_drained_disk_id(disk_id);
  return {};
}

Status mark_draining(pb::PlacementMap& map, PlacementSnapshot& snapshot, const std::string& node_id,
                     bool is_down) {
  const uint64_t disk_id = snapshot.reports[node_id].disk_id();
  const std::optional<StoreIndex> index = find_store(map, node_id);
  if (!index) return Error{ErrorCode::kNotFound, "no store has this node id"};
  pb::PlacedStore& store = *map.mutable_stores(*index);
  // A drain is polled by repeating it, which must not write off a store that is only restarting.
  if (!is_present(store) || (is_down && !store.is_draining())) {
    if (const pb::PlacedStore* partner = find_lost_partner(map, *index)) {
      return Error{ErrorCode::kConflict,
                   fmt::format("{} is already lost, and it and {} may hold the only copies of "
                               "saved frames: start one of them (docs/runbooks/store-down.md)",
                               partner->node_id(), node_id)};
    }
    if (store.presence() != pb::PRESENCE_LOST && has_group_with_one_copy(map, snapshot, index)) {
      return Error{ErrorCode::kConflict,
                   fmt::format("{} may hold the second copy of takes that other stores are still "
                               "copying: start it, or wait until they are up "
                               "(docs/runbooks/store-down.md)",
                               node_id)};
    }
    store.set_presence(pb::PRESENCE_LOST);
    // If it returns with this disk, it is drained like a store that was up.
    if (disk_id != 0 && !store.is_draining()) std::ignore = start_drain(map, store, disk_id);
    return {};
  }
  return start_drain(map, store, disk_id);
}

/// Fails if the store has left all its groups, and keeps takes that no replica can confirm.
Status check_hand_off(const pb::PlacementMap& map, const pb::StoreReport& report) {
  const std::optional<StoreIndex> index = find_store(map, report.store().node_id());
  if (report.damaged_take_ids().empty() || !index || !is_present(map.stores(*index)) ||
      find_holders(map, GroupSet().set()).contains(*index))
    return {};
  return Error{ErrorCode::kConflict,
               fmt::format("{} keeps these takes, because they have a chunk that no store has "
                           "intact: {}. Delete them to end the drain "
                           "(docs/runbooks/store-disk-damaged.md)",
                           report.store().node_id(), fmt::join(report.damaged_take_ids(), ", "))};
}

/// Returns a replica whose rack has another. Earlier replica sets count, because a quorum needs
/// them.
std::optional<StoreIndex> find_shared_rack(const pb::PlacementMap& map,
                                           const pb::PlacementGroup& group) {
  const auto& indexes = group.store_indexes();
  for (int first = 0; first < indexes.size(); ++first) {
    const std::string& rack = map.stores(indexes[first]).rack();
    for (int second = first + 1; second % kReplicaCount != 0; ++second) {
      if (!rack.empty() && map.stores(indexes[second]).rack() == rack) return indexes[first];
    }
  }
  return std::nullopt;
}

}  // namespace

Future<Status> drain_store(Environment environment, std::string node_id, bool is_down) {
  while (true) {
    auto snapshot = co_await read_placement_snapshot(environment.key_value_store);
    if (!snapshot) co_return snapshot.error();
    if (!snapshot->map) co_return make_no_map_error();
    pb::PlacementMap map = *snapshot->map;
    const Status status = mark_draining(map, *snapshot, node_id, is_down);
    if (!status) co_return status;
    advance_version(map, environment.scheduler.get_wall_time());
    const cluster::Transaction update = make_map_update(map, snapshot->map_revision);
    const auto revision = co_await environment.key_value_store.commit(update);
    if (revision) co_return check_hand_off(map, snapshot->reports[node_id]);
    if (!revision.has_error(ErrorCode::kConflict)) co_return revision.error();
  }
}

Future<Result<std::vector<pb::StoreStatus>>> get_store_statuses(Environment environment) {
  auto snapshot = co_await read_placement_snapshot(environment.key_value_store);
  if (!snapshot) co_return snapshot.error();
  std::vector<pb::StoreStatus> statuses;
  if (!snapshot->map) co_return statuses;
  const std::vector<uint32_t> group_counts = count_groups_per_store(*snapshot->map);
  const std::set<StoreIndex> holders = find_holders(*snapshot->map, GroupSet().set());
  std::set<StoreIndex> changing_stores;
  std::map<StoreIndex, uint32_t> shared_rack_counts;
  for (const pb::PlacementGroup& group : snapshot->map->groups()) {
    if (const auto index = find_shared_rack(*snapshot->map, group)) ++shared_rack_counts[*index];
    if (!has_earlier_replicas(group)) continue;
    changing_stores.insert(group.store_indexes().begin(), group.store_indexes().end());
  }
  for (const pb::PlacedStore& store : snapshot->map->stores()) {
    const StoreIndex index = statuses.size();
    const pb::StoreReport& report = snapshot->reports[store.node_id()];
    pb::StoreStatus& status = statuses.emplace_back();
    status.set_node_id(store.node_id());
    status.set_rack(store.rack());
    status.set_state(
        get_store_state(store, report, group_counts[index], changing_stores.contains(index)));
    status.set_is_holder(holders.contains(index));
    status.set_can_save(report.trust() == pb::TRUST_VERIFIED && !report.is_full());
    status.set_node_incarnation(report.node_incarnation());
    status.set_group_count(group_counts[index]);
    status.set_shared_rack_group_count(shared_rack_counts[index]);
    status.set_free_bytes(report.free_bytes());
    status.set_capacity_bytes(report.capacity_bytes());
    status.set_incomplete_take_count(report.incomplete_take_count());
    status.set_repaired_bytes(report.repaired_bytes());
    status.set_waiting_group_count(count_waiting_groups(*snapshot, store.node_id()));
  }
  co_return statuses;
}

}  // namespace cuckoo::store
