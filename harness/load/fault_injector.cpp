#include "harness/load/fault_injector.h"

#include <fmt/format.h>

#include "base/log.h"

namespace cuckoo::load {
namespace {

using workload::Fault;
using workload::FaultAction;

constexpr Duration kLeaderPollInterval = 100ms;
constexpr int kLeaderRetryCount = 5;

/// A mixer under such a fault can still be listed as a primary, but carries no room.
bool stops_mixing(FaultAction action) {
  return action == FaultAction::kKill || action == FaultAction::kWipe ||
         action == FaultAction::kPause || action == FaultAction::kDrain;
}

/// True if etcd keeps its leader, but no client or no mixer can reach it.
bool isolates_etcd(const Fault& fault) {
  using enum workload::PeerGroup;
  const auto is_cut_from = [&](workload::PeerGroup group) {
    return std::ranges::count(fault.from, group) > 0;
  };
  if (fault.action != FaultAction::kPartition || fault.stagger_s > 0) return false;
  return (fault.target == "coordinator:all" && (is_cut_from(kClients) || is_cut_from(kMixers))) ||
         (fault.target == "mixer:all" && is_cut_from(kCoordinators));
}

/// `names` are node ids, role names and rack names.
std::vector<NodeRef> select_nodes(const workload::ClusterSpec& spec,
                                  const std::set<std::string>& names) {
  std::vector<NodeRef> nodes = list_nodes(spec);
  std::erase_if(nodes, [&](const NodeRef& node) {
    return !names.contains(node.get_id()) && !names.contains(get_role_name(node.role)) &&
           !names.contains(node.get_rack(spec));
  });
  return nodes;
}

/// Returns no nodes for a target that depends on the state of the run.
std::vector<NodeRef> resolve_fixed_target(const workload::ClusterSpec& spec, const Fault& fault) {
  const std::string kind = fault.get_target_kind();
  if (kind == "cluster") return list_nodes(spec);
  if (fault.get_target_selector() == "all") return select_nodes(spec, {kind});
  if (!fault.get_target_index()) return {};
  return select_nodes(spec, {fmt::format("{}-{}", kind, *fault.get_target_index())});
}

/// Appends one record for each role among `nodes`.
void record_fault(const Fault& fault, const std::vector<NodeRef>& nodes, history::Interval interval,
                  bool has_fired, std::vector<history::FaultRecord>& records) {
  std::optional<Role> role;
  for (const NodeRef& node : nodes) {
    if (std::exchange(role, node.role) != node.role) {
      records.push_back({std::string(get_action_name(fault.action)),
                         fault.target,
                         static_cast<history::NodeRole>(node.role),
                         {},
                         interval,
                         has_fired,
                         fault.action == FaultAction::kPartition &&
                             std::ranges::count(fault.from, workload::PeerGroup::kClients) > 0});
    }
    records.back().node_ids.push_back(node.get_id());
  }
}

}  // namespace

std::vector<NodeRef> list_nodes(const workload::ClusterSpec& spec) {
  std::vector<NodeRef> nodes;
  for (const auto& [role, count] : {std::pair{Role::kMixer, spec.mixers},
                                    {Role::kStore, spec.stores},
                                    {Role::kCoordinator, spec.coordinators}}) {
    for (size_t index = 0; index < count; ++index) nodes.push_back({role, index});
  }
  return nodes;
}

Status record_external_faults(const workload::Workload& workload, history::RunHistory& history) {
  history.faults.clear();
  for (const Fault& fault : workload.faults) {
    const std::vector<NodeRef> nodes = resolve_fixed_target(workload.cluster, fault);
    if (nodes.empty()) {
      return Error{ErrorCode::kInvalidArgument,
                   "target " + fault.target + " must be replaced by the node that was hit"};
    }
    history::Interval interval{history::to_timestamp(from_seconds(fault.at_s))};
    if (fault.duration_s)
      interval.end = history::to_timestamp(from_seconds(fault.at_s + *fault.duration_s));
    record_fault(fault, nodes, interval, true, history.faults);
  }
  return {};
}

FaultInjector::FaultInjector(RunContext& run, Scheduler& scheduler, Cluster& cluster,
                             history::RunHistory& history)
    : run_(run), scheduler_(scheduler), cluster_(cluster), history_(history) {
  for (const Fault& fault : run.workload.faults) {
    ++pending_count_;
    scheduler.schedule_at(run.get_time_at(fault.at_s), [this, &fault] { run_fault(fault); });
  }
}

std::string FaultInjector::find_busiest_mixer() const {
  std::map<std::string, size_t> seat_counts;
  for (const PlacementTable::Entry& room : run_.placements.get_entries()) {
    const auto mixer_id = std::ranges::find_if(
        room.mixer_ids, [&](const std::string& id) { return !stopped_node_ids_.contains(id); });
    if (mixer_id != room.mixer_ids.end()) seat_counts[*mixer_id] += room.seat_count;
  }
  if (seat_counts.empty()) return "";
  return std::ranges::max_element(seat_counts, {}, &decltype(seat_counts)::value_type::second)
      ->first;
}

std::set<std::string> FaultInjector::find_room_mixers(const std::string& selector) const {
  const size_t first_rank = selector == "standby" ? 1 : 0;
  const size_t min_count = selector == "primary" || selector == "mixers" ? 1 : 2;
  for (PlacementTable::Entry& room : run_.placements.get_entries()) {
    if (room.mixer_ids.size() < min_count) continue;
    if (selector != "mixers") room.mixer_ids.resize(min_count);
    return {room.mixer_ids.begin() + static_cast<ptrdiff_t>(first_rank), room.mixer_ids.end()};
  }
  return {};
}

std::vector<NodeRef> FaultInjector::resolve_target(const Fault& fault) {
  const workload::ClusterSpec& spec = run_.workload.cluster;
  const std::string kind = fault.get_target_kind();
  const std::string selector = fault.get_target_selector();
  if (kind == "room") return select_nodes(spec, find_room_mixers(selector));
  if (selector == "leader") {
    Result<size_t> index = cluster_.find_etcd_leader();
    for (int retry = 0; retry < kLeaderRetryCount && !index; ++retry)
      index = cluster_.find_etcd_leader();
    if (index) return {{Role::kCoordinator, *index}};
  } else if (selector == "busiest") {
    std::vector<NodeRef> mixers = select_nodes(spec, {find_busiest_mixer()});
    if (kind == "mixer" || mixers.empty()) return mixers;
    return select_nodes(spec, {mixers.front().get_rack(spec)});
  }
  return resolve_fixed_target(spec, fault);
}

Detached FaultInjector::run_fault(const Fault& fault) {
  const std::vector<NodeRef> nodes = resolve_target(fault);
  if (fault.stagger_s == 0 || nodes.empty()) {
    inject_fault(fault, nodes);
  } else {
    for (size_t index = 0; index < nodes.size(); ++index) {
      co_await sleep_until(
          run_.get_time_at(fault.at_s + fault.stagger_s * static_cast<double>(index)));
      inject_fault(fault, std::vector(1, nodes[index]));
    }
  }
  --pending_count_;
}

Detached FaultInjector::inject_fault(const Fault& fault, std::vector<NodeRef> nodes) {
  const auto check_status = [&](std::string_view operation, const Status& status) {
    const std::string subject =
        fmt::format("{} {} {}", operation, get_action_name(fault.action), fault.target);
    log_info("{:.1f} s: {}", to_seconds(get_timestamp()), subject);
    if (!status)
      history_.harness_errors.push_back("cannot " + subject + ": " + status.error().message);
    return static_cast<bool>(status);
  };
  const Time start_time = scheduler_.now();
  const history::Interval interval{get_timestamp()};
  const bool has_fired = check_status(
      "apply", nodes.empty() ? Error{ErrorCode::kNotFound, "no node matches the target"}
                             : cluster_.apply_fault(fault, nodes));
  const size_t first_record = history_.faults.size();
  record_fault(fault, nodes, interval, has_fired, history_.faults);
  for (const NodeRef& node : nodes) {
    if (stops_mixing(fault.action)) stopped_node_ids_.insert(node.get_id());
    if (node.role == Role::kCoordinator) watch_etcd_leader(start_time);
  }
  if (isolates_etcd(fault)) ++etcd_isolation_count_;
  const size_t end_record = history_.faults.size();
  if (!has_fired || !fault.duration_s) co_return;
  const Time undo_time = start_time + from_seconds(*fault.duration_s);
  if (undo_time > run_.get_end_time() + from_seconds(run_.workload.sealing_period_s)) co_return;

  ++pending_count_;
  co_await sleep_until(undo_time);
  check_status("undo", cluster_.undo_fault(fault, nodes));
  if (isolates_etcd(fault)) --etcd_isolation_count_;
  for (size_t index = first_record; index < end_record; ++index) {
    history_.faults[index].interval.end = get_timestamp();
  }
  for (const NodeRef& node : nodes) {
    if (stops_mixing(fault.action)) stopped_node_ids_.extract(node.get_id());
  }
  --pending_count_;
}

Detached FaultInjector::watch_etcd_leader(Time start_time) {
  if (std::exchange(is_watching_leader_, true)) co_return;
  std::vector<history::Interval>& intervals = history_.leaderless_intervals;
  history::Timestamp last_leader_time = history::to_timestamp(run_.to_run_time(start_time));
  for (bool had_leader = true;;) {
    co_await scheduler_.sleep_for(kLeaderPollInterval);
    const bool has_leader = etcd_isolation_count_ == 0 && cluster_.find_etcd_leader();
    if (had_leader && !has_leader) intervals.push_back({last_leader_time});
    if (has_leader) last_leader_time = get_timestamp();
    if (!had_leader && has_leader) intervals.back().end = last_leader_time;
    had_leader = has_leader;
  }
}

}  // namespace cuckoo::load
