#include "store/replica/placement_controller.h"

#include <algorithm>

#include "base/log.h"
#include "store/client/store_transport.h"
#include "store/replica/placement_planner.h"

namespace cuckoo::store {
namespace {

constexpr Duration kControlInterval = 1s;
constexpr Duration kBootstrapInterval = 200ms;
/// After a longer gap between two reads of etcd, the stores may have been unable to report.
constexpr Duration kMaxObservationGap = 4s;
/// A leader that is unresponsive or disconnected from etcd for this long is replaced even while it
/// is registered, because a store that receives nothing can still renew its lease. A dead store's
/// lease expires sooner.
constexpr Duration kLeaderTimeout = 7s;

/// Drops the earlier replica sets of groups whose replicas have all synchronized. Returns the
/// groups that are not yet complete on all three.
GroupSet finish_moves(pb::PlacementMap& map, const PlacementSnapshot& snapshot) {
  struct Progress {
    uint64_t map_version = 0;
    GroupSet unsynchronized_groups;
    GroupSet incomplete_groups;
  };
  std::vector<Progress> progress(map.stores_size());
  for (const auto& [node_id, report] : snapshot.reports) {
    const StoreIndex index = find_store(map, node_id).value();
    if (!is_present(map.stores(index))) continue;
    progress[index] = {report.map_version(), to_group_set(report.unsynchronized_groups()),
                       to_group_set(report.incomplete_groups())};
    if (report.trust() != pb::TRUST_VERIFIED) progress[index].incomplete_groups.set();
  }
  GroupSet busy_groups;
  for (uint32_t group_index = 0; group_index < kGroupCount; ++group_index) {
    pb::PlacementGroup& group = *map.mutable_groups(group_index);
    bool is_synchronized = true;
    for (const StoreIndex index : get_replicas(group)) {
      is_synchronized &= progress[index].map_version >= group.epoch() &&
                         !progress[index].unsynchronized_groups[group_index];
      if (!is_synchronized || progress[index].incomplete_groups[group_index]) {
        busy_groups.set(group_index);
      }
    }
    if (is_synchronized) group.mutable_store_indexes()->Truncate(kReplicaCount);
  }
  return busy_groups;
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
      options_(options) {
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
    if (replica_.get_unresponsive_addresses().contains(address)) continue;
    // While etcd is down every store is disconnected, and none is a better leader.
    if (!directory_.is_connected() || !synchronizer_.is_peer_disconnected_from_etcd(node_id)) break;
  }
  last_follower_time_ = now;
  return false;
}

Detached PlacementController::control_placement() {
  for (bool has_map = false;;) {
    co_await environment_.scheduler.sleep_for(has_map ? kControlInterval : kBootstrapInterval);
    if (!update_leadership()) continue;
    const auto snapshot = co_await read_placement_snapshot(environment_.key_value_store);
    if (!snapshot) continue;
    const bool has_new_store = observe_reports(*snapshot);
    has_map = snapshot->map != nullptr;
    // A store that knows a map writes it back itself. Otherwise the first map waits a moment for
    // stores that start together.
    const bool can_create_map = !has_new_store && snapshot->reports.size() >= kReplicaCount &&
                                std::ranges::all_of(snapshot->reports, [](const auto& entry) {
                                  return entry.second.map_version() == 0;
                                });
    if (has_map || can_create_map) co_await update_map(*snapshot);
  }
}

bool PlacementController::is_cut_off(const std::string& address,
                                     const PlacementSnapshot& snapshot) const {
  const Time earliest_time = environment_.scheduler.now() - kMaxObservationGap;
  int majority = 0;
  for (const auto& [node_id, report] : snapshot.reports) {
    const auto known = observations_.find(node_id);
    if (known == observations_.end() || known->second.report_time < earliest_time) continue;
    const auto& addresses = report.unresponsive_addresses();
    majority += std::find(addresses.begin(), addresses.end(), address) != addresses.end() ? 1 : -1;
  }
  return majority > 0;
}

bool PlacementController::observe_reports(const PlacementSnapshot& snapshot) {
  const Time now = environment_.scheduler.now();
  if (now > std::exchange(last_observation_time_, now) + kMaxObservationGap) observations_.clear();
  const size_t initial_count = observations_.size();
  for (const auto& [node_id, report] : snapshot.reports) {
    const Observation current{report.disk_id(), report.generation(), now, now};
    Observation& known = observations_.try_emplace(node_id, current).first->second;
    if (known.disk_id == current.disk_id && known.generation == current.generation) continue;
    const bool is_healthy = !is_cut_off(report.store().address(), snapshot);
    known = {current.disk_id, current.generation, now, is_healthy ? now : known.healthy_time,
             is_healthy || known.was_healthy};
  }
  discount_common_stall();
  return observations_.size() != initial_count;
}

void PlacementController::discount_common_stall() {
  const Time now = environment_.scheduler.now();
  std::vector<Observation*> stalled;
  size_t registered_count = 0;
  for (auto& [node_id, observation] : observations_) {
    if (directory_.find_node(node_id) == nullptr) continue;
    ++registered_count;
    if (now - observation.report_time > kMaxObservationGap) stalled.push_back(&observation);
  }
  if (stalled.size() * 2 <= registered_count) return;
  for (Observation* observation : stalled) {
    if (now - observation->healthy_time < options_.absent_timeout) observation->healthy_time = now;
  }
}

void PlacementController::update_stores(pb::PlacementMap& map, const PlacementSnapshot& snapshot) {
  for (const auto& [node_id, report] : snapshot.reports) {
    const std::optional<StoreIndex> index = find_store(map, node_id);
    pb::PlacedStore& store = index ? *map.mutable_stores(*index) : *map.add_stores();
    if (!index) store.set_first_incarnation(report.incarnation());
    store.set_node_id(node_id);
    store.set_address(report.store().address());
    store.set_rack(report.store().rack());
    store.set_weight(std::max(report.store().weight(), 1U));
  }
  const Time now = environment_.scheduler.now();
  const size_t present_count = std::count_if(map.stores().begin(), map.stores().end(), is_present);
  for (int index = 0; index < map.stores_size(); ++index) {
    pb::PlacedStore& store = *map.mutable_stores(index);
    const Observation& observation =
        observations_.try_emplace(store.node_id(), Observation{0, 0, now, now}).first->second;
    const Duration silence = now - observation.report_time;
    pb::Presence presence = store.presence();
    if (now - observation.healthy_time < options_.absent_timeout) {
      if (observation.was_healthy) presence = pb::PRESENCE_PRESENT;
    } else if (silence >= options_.lost_timeout && present_count >= kWriteQuorum &&
               find_lost_partner(map, index) == nullptr) {
      presence = pb::PRESENCE_LOST;
    } else {
      presence = std::max(presence, pb::PRESENCE_ABSENT);
    }
    if (presence == store.presence()) continue;
    log_warning("store {} is now {}", store.node_id(), pb::Presence_Name(presence));
    store.set_presence(presence);
  }
}

Future<> PlacementController::update_map(PlacementSnapshot snapshot) {
  pb::PlacementMap map = snapshot.map ? *snapshot.map : pb::PlacementMap();
  advance_version(map, environment_.scheduler.get_wall_time());
  const std::string unchanged_bytes = map.SerializeAsString();
  update_stores(map, snapshot);
  if (snapshot.map) {
    move_replicas(map, finish_moves(map, snapshot));
  } else {
    assign_groups(map);
  }
  const std::vector<std::string> removed_ids = remove_retired_stores(map);
  cluster::Transaction update = make_map_update(map, snapshot.map_revision);
  if (update.puts.front().value == unchanged_bytes) co_return {};
  for (const std::string& node_id : removed_ids) {
    update.deletes.push_back(kStoreReportPrefix + node_id);
    observations_.erase(node_id);
  }
  // After a failure, the next round starts from whatever etcd then holds.
  std::ignore = co_await environment_.key_value_store.commit(update);
  co_return {};
}

}  // namespace cuckoo::store
