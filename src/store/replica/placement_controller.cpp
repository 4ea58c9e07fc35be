#include "store/replica/placement_controller.h"

#include <algorithm>

#include "base/log.h"
#include "store/client/store_transport.h"
#include "store/replica/placement_planner.h"

namespace cuckoo::store {
namespace {

constexpr Duration kControlInterval = 1s;
constexpr Duration kBootstrapInterval = 200ms;
/// A leader that is unresponsive or disconnected from etcd for this long is replaced even while it
/// is registered, because a store that receives nothing can still renew its lease. A dead store's
/// lease expires sooner.
constexpr Duration kLeaderTimeout = 7s;
/// The first map waits this long for stores that start together.
constexpr Duration kFirstMapDelay = 1500ms;

bool has_quarantined_files(const PlacementSnapshot& snapshot, const std::string& node_id) {
  const auto report = snapshot.reports.find(node_id);
  return report != snapshot.reports.end() && report->second.has_quarantined_files();
}

/// Drops the earlier replica sets of groups whose replicas have synchronized, and fills
/// `conditions`. Returns the groups that wait for a replica to become complete.
GroupSet finish_moves(pb::PlacementMap& map, const PlacementSnapshot& snapshot,
                      const StoreOptions& options, std::vector<StoreCondition>& conditions) {
  struct Progress {
    uint64_t map_version = 0;
    GroupSet unsynchronized_groups;
    GroupSet incomplete_groups;
  };
  std::vector<Progress> progress(map.stores_size());
  conditions.resize(map.stores_size());
  for (const auto& [node_id, report] : snapshot.reports) {
    const StoreIndex index = find_store(map, node_id).value();
    if (!is_present(map.stores(index))) continue;
    progress[index] = {report.map_version(), to_group_set(report.unsynchronized_groups()),
                       to_group_set(report.incomplete_groups())};
    if (report.trust() != pb::TRUST_VERIFIED) progress[index].incomplete_groups.set();
    conditions[index] = {report.free_bytes() < options.reserved_bytes,
                         report.free_bytes() < options.get_low_space_bytes()};
  }
  GroupSet busy_groups;
  for (uint32_t group_index = 0; group_index < kGroupCount; ++group_index) {
    pb::PlacementGroup& group = *map.mutable_groups(group_index);
    bool is_moved = true;
    for (const StoreIndex index : get_replicas(group)) {
      StoreCondition& condition = conditions[index];
      // A full store cannot copy open takes. If it is in every replica set, it need not: the new
      // replicas copy them from a quorum, so each saved chunk keeps two copies.
      const bool is_in_all_sets =
          std::cmp_equal(std::ranges::count(group.store_indexes(), index) * kReplicaCount,
                         group.store_indexes_size());
      const bool is_synchronized = progress[index].map_version >= group.epoch() &&
                                   (!progress[index].unsynchronized_groups[group_index] ||
                                    (condition.is_full && is_in_all_sets));
      is_moved &= is_synchronized;
      if (is_synchronized && !progress[index].incomplete_groups[group_index]) continue;
      condition.incomplete_groups.set(group_index);
      const bool is_stalled = condition.is_full || map.stores(index).is_draining();
      (is_stalled ? condition.stalled_groups : busy_groups).set(group_index);
    }
    if (is_moved) group.mutable_store_indexes()->Truncate(kReplicaCount);
  }
  return busy_groups;
}

void log_presence_changes(const pb::PlacementMap& previous_map, const pb::PlacementMap& map) {
  for (int index = 0; index < previous_map.stores_size(); ++index) {
    const pb::PlacedStore& store = map.stores(index);
    if (store.presence() == previous_map.stores(index).presence()) continue;
    log_warning("store {} is now {}", store.node_id(), pb::Presence_Name(store.presence()));
  }
}

}  // namespace

PlacementController::PlacementController(Environment environment,
                                         const cluster::NodeDirectory& directory,
                                         const Replica& replica, const Synchronizer& synchronizer,
                                         StoreOptions options)
    : environment_(environment),
      directory_(directory),
      replica_(replica),
      synchronizer_(synchronizer),
      options_(options),
      failure_detector_(environment.scheduler, environment.key_value_store, directory,
                        synchronizer.get_peers(), options) {
  control_placement();
}

bool PlacementController::update_leadership() {
  const Time now = environment_.scheduler.now();
  bool has_predecessor = false;
  for (const auto& [node_id, node] : directory_.get_nodes()) {
    if (node.role() != pb::NODE_ROLE_STORE) continue;
    if (node_id == replica_.node_id) {
      return !has_predecessor || now > last_follower_time_ + kLeaderTimeout;
    }
    has_predecessor = true;
    const std::string address = make_store_address(node_id, node.rpc_address());
    if (replica_.peers.unresponsive_addresses.contains(address)) continue;
    // While etcd is down every store is disconnected, and none is a better leader.
    if (!directory_.is_connected() || !synchronizer_.get_peers().is_disconnected_from_etcd(node_id))
      break;
  }
  last_follower_time_ = now;
  return false;
}

Detached PlacementController::control_placement() {
  std::optional<Time> creation_time;
  for (bool has_map = false;;) {
    co_await environment_.scheduler.sleep_for(has_map ? kControlInterval : kBootstrapInterval);
    if (!update_leadership() || directory_.is_replaced()) continue;
    const MapPointer own_map = replica_.placement.get_map();
    const auto snapshot = co_await read_placement_snapshot(environment_.key_value_store);
    if (!snapshot) continue;
    const bool has_new_store = failure_detector_.observe_reports(*snapshot);
    has_map = snapshot->map != nullptr;
    if (own_map && own_map->cluster_id() == environment_.etcd_guard.get_cluster_id() &&
        (!has_map || is_newer(*own_map, *snapshot->map))) {
      environment_.etcd_guard.require_recovery(
          fmt::format("etcd lacks placement map {}", own_map->version()));
      continue;
    }
    // Only `cuckoo cluster init` leaves a usable etcd without a map.
    const Time now = environment_.scheduler.now();
    if (!creation_time) creation_time = now + kFirstMapDelay;
    if (has_map || (now >= *creation_time && !has_new_store)) co_await update_map(*snapshot);
  }
}

void PlacementController::apply_reports(pb::PlacementMap& map, const PlacementSnapshot& snapshot) {
  for (const auto& [node_id, report] : snapshot.reports) {
    const std::optional<StoreIndex> index = find_store(map, node_id);
    pb::PlacedStore& store = index ? *map.mutable_stores(*index) : *map.add_stores();
    if (!index) {
      store.set_first_incarnation(report.incarnation());
      store.set_first_process_number(report.process_number());
      for (const pb::PlacedStore& removed : map.removed_draining_stores()) {
        if (removed.node_id() != node_id) continue;
        store.set_is_draining(true);
        store.set_drained_disk_id(removed.drained_disk_id());
      }
    }
    // A store that still has groups stays a voter, or none would be left if all changed address.
    if (snapshot.map && store.address() != report.store().address() &&
        (!index || count_groups_per_store(map)[*index] == 0)) {
      store.set_joining_version(map.version());
    }
    store.set_node_id(node_id);
    store.set_address(report.store().address());
    store.set_has_quarantined_files(report.has_quarantined_files());
    store.set_rack(report.store().rack());
    store.set_weight(std::max(report.store().weight(), 1U));
    // A quarantine gives the same disk a new id.
    if (store.drained_disk_id() != 0 && store.drained_disk_id() != report.disk_id() &&
        !report.has_quarantined_files()) {
      store.clear_is_draining();
    }
    store.set_drained_disk_id(store.is_draining() ? report.disk_id() : 0);
    if (store.joining_version() != 0 &&
        failure_detector_.check_reachability(store, snapshot).value_or(false)) {
      store.clear_joining_version();
    }
  }
}

Future<> PlacementController::update_map(PlacementSnapshot snapshot) {
  pb::PlacementMap map = snapshot.map ? *snapshot.map : pb::PlacementMap();
  advance_version(map, environment_.scheduler.get_wall_time());
  const std::string unchanged_bytes = map.SerializeAsString();
  // The map follows the keys: `cuckoo node retire` deletes only those, and earlier releases wrote
  // only those.
  const cluster::RangeRequest damaged_range{.prefix = cluster::kDamagedStorePrefix};
  const auto damaged_stores = co_await environment_.key_value_store.get_range(damaged_range);
  if (!damaged_stores) co_return {};
  map.clear_damaged_store_ids();
  for (const cluster::KeyValue& entry : damaged_stores->entries)
    add_damaged_store(map, entry.key.substr(damaged_range.prefix.size()));
  apply_reports(map, snapshot);
  failure_detector_.update_presence(map, snapshot);
  failure_detector_.synchronize_absent_stores(map, snapshot);
  if (snapshot.map) {
    log_presence_changes(*snapshot.map, map);
    std::vector<StoreCondition> conditions;
    const GroupSet busy_groups = finish_moves(map, snapshot, options_, conditions);
    move_replicas(map, busy_groups, std::move(conditions));
  } else {
    if (std::cmp_less(std::ranges::count_if(map.stores(), is_present), kReplicaCount)) co_return {};
    assign_groups(map);
  }
  map.set_cluster_id(environment_.etcd_guard.get_cluster_id());
  // A read reports a loss only once no store of the map can have the chunk.
  const std::vector<std::string> removed_ids = has_group_with_one_copy(map, snapshot, std::nullopt)
                                                   ? std::vector<std::string>()
                                                   : remove_retired_stores(map);
  for (const std::string& node_id : removed_ids) {
    if (has_quarantined_files(snapshot, node_id)) add_damaged_store(map, node_id);
  }
  cluster::Transaction update = make_map_update(map, snapshot.map_revision);
  if (update.puts.front().value == unchanged_bytes) co_return {};
  // Separate, because etcd allows a transaction 128 operations.
  cluster::Transaction silence_cleanup;
  for (const std::string& node_id : removed_ids) {
    update.deletes.push_back(kStoreReportPrefix + node_id);
    silence_cleanup.deletes.push_back(kStoreSilencePrefix + node_id);
    if (has_quarantined_files(snapshot, node_id)) {
      update.puts.push_back({cluster::kDamagedStorePrefix + node_id});
    } else {
      update.deletes.push_back(cluster::kDamagedStorePrefix + node_id);
    }
    failure_detector_.remove_store(node_id);
  }
  // After a failure, the next round starts from whatever etcd then holds.
  const auto revision = co_await environment_.key_value_store.commit(update);
  if (revision && !removed_ids.empty())
    std::ignore = co_await environment_.key_value_store.commit(silence_cleanup);
  co_return {};
}

}  // namespace cuckoo::store
