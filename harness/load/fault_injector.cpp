#include "harness/load/fault_injector.h"

#include <fmt/format.h>

#include "base/log.h"
#include "harness/load/shard_group.h"

namespace cuckoo::load {
namespace {

using workload::Fault;
using workload::FaultAction;

constexpr Duration kLeaderPollInterval = 100ms;
constexpr int kLeaderRetryCount = 5;
constexpr Duration kVoteTimeout = 30s;

struct ShardFaults {
  std::vector<history::FaultRecord> faults;
  std::vector<history::Interval> leaderless_intervals;
  CUCKOO_FIELDS(faults, leaderless_intervals)
};

/// A mixer under such a fault can still be listed as a primary, but carries no room.
bool stops_mixing(FaultAction action) {
  return action == FaultAction::kKill || action == FaultAction::kWipe ||
         action == FaultAction::kPause || action == FaultAction::kDrain;
}

bool is_cut_from(const Fault& fault, workload::PeerGroup group) {
  return fault.action == FaultAction::kPartition && std::ranges::count(fault.from, group) > 0;
}

/// True if etcd keeps its leader, but no client or no mixer can reach it.
bool isolates_etcd(const Fault& fault) {
  using enum workload::PeerGroup;
  if (fault.stagger_s > 0) return false;
  return (fault.target == "coordinator:all" &&
          (is_cut_from(fault, kClients) || is_cut_from(fault, kMixers))) ||
         (fault.target == "mixer:all" && is_cut_from(fault, kCoordinators));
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
                         is_cut_from(fault, workload::PeerGroup::kClients),
                         is_cut_from(fault, workload::PeerGroup::kMixers)});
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

Future<Status> merge_shard_faults(ShardGroup& shards, history::RunHistory& history,
                                  Duration timeout) {
  using history::FaultRecord;
  ShardFaults own{history.faults, history.leaderless_intervals};
  // Simultaneous faults can be recorded in a different order on each shard.
  const auto get_identity = [](const FaultRecord& fault) {
    return std::tie(fault.action, fault.target, fault.node_ids);
  };
  std::ranges::stable_sort(own.faults, {}, get_identity);
  auto reply = shards.gather_values("faults recorded", own, timeout);
  Result<std::vector<ShardFaults>> all = co_await reply;
  if (!all) co_return all.error();
  ShardFaults merged = all->front();
  for (const ShardFaults& shard : *all) {
    if (!std::ranges::equal(merged.faults, shard.faults, {}, get_identity, get_identity))
      co_return Error{ErrorCode::kConflict, "the shards injected different faults"};
    for (size_t index = 0; index < shard.faults.size(); ++index) {
      FaultRecord& fault = merged.faults[index];
      const FaultRecord& other = shard.faults[index];
      fault.interval = {std::min(fault.interval.start, other.interval.start),
                        std::max(fault.interval.end, other.interval.end)};
      fault.has_fired = fault.has_fired && other.has_fired;
    }
  }
  std::ranges::stable_sort(merged.faults, {},
                           [](const auto& fault) { return fault.interval.start; });
  history.faults = std::move(merged.faults);
  history.leaderless_intervals = std::move(merged.leaderless_intervals);
  co_return Status();
}

FaultInjector::FaultInjector(RunContext& run, Scheduler& scheduler, Cluster& cluster,
                             history::RunHistory& history)
    : run_(run), scheduler_(scheduler), cluster_(cluster), history_(history) {
  for (const Fault& fault : run.workload.faults) {
    ++pending_count_;
    scheduler.schedule_at(run.get_time_at(fault.at_s), [this, &fault] { run_fault(fault); });
  }
}

bool FaultInjector::is_first_shard() const {
  return run_.shards == nullptr || run_.shards->get_own_index() == 0;
}

FaultInjector::Votes FaultInjector::find_etcd_leader() {
  for (int attempt = 0; attempt <= kLeaderRetryCount && is_first_shard(); ++attempt) {
    if (const Result<size_t> index = cluster_.find_etcd_leader())
      return {{NodeRef{Role::kCoordinator, *index}.get_id(), 1}};
  }
  return {};
}

FaultInjector::Votes FaultInjector::count_primary_seats() const {
  Votes seat_counts;
  for (const PlacementTable::Entry& room : run_.placements.get_entries()) {
    const auto mixer_id = std::ranges::find_if(
        room.mixer_ids, [&](const std::string& id) { return !stopped_node_ids_.contains(id); });
    if (mixer_id != room.mixer_ids.end()) seat_counts[*mixer_id] += room.seat_count;
  }
  return seat_counts;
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

Future<std::vector<NodeRef>> FaultInjector::resolve_target(const Fault& fault) {
  const workload::ClusterSpec& spec = run_.workload.cluster;
  const std::string kind = fault.get_target_kind();
  const std::string selector = fault.get_target_selector();
  if (kind == "room") co_return select_nodes(spec, find_room_mixers(selector));
  if (selector != "leader" && selector != "busiest") co_return resolve_fixed_target(spec, fault);
  Votes votes = selector == "leader" ? find_etcd_leader() : count_primary_seats();
  if (run_.shards != nullptr) {
    auto reply =
        run_.shards->gather_values(fmt::format("faults[{}]", &fault - run_.workload.faults.data()),
                                   std::exchange(votes, {}), kVoteTimeout);
    const Result<std::vector<Votes>> shard_votes = co_await reply;
    for (size_t index = 0; shard_votes && index < shard_votes->size(); ++index) {
      for (const auto& [node_id, weight] : (*shard_votes)[index]) votes[node_id] += weight;
    }
  }
  if (votes.empty()) co_return std::vector<NodeRef>();
  const std::vector<NodeRef> nodes =
      select_nodes(spec, {std::ranges::max_element(votes, {}, &Votes::value_type::second)->first});
  if (kind != "rack" || nodes.empty()) co_return nodes;
  co_return select_nodes(spec, {nodes.front().get_rack(spec)});
}

Detached FaultInjector::run_fault(const Fault& fault) {
  const std::vector<NodeRef> nodes = co_await resolve_target(fault);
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
  if (!is_first_shard() || std::exchange(is_watching_leader_, true)) co_return;
  std::vector<history::Interval>& intervals = history_.leaderless_intervals;
  history::Timestamp last_leader_time = history::to_timestamp(run_.to_run_time(start_time));
  for (bool had_leader = true;;) {
    co_await scheduler_.sleep_for(kLeaderPollInterval);
    if (is_stopped_) co_return;
    const bool has_leader = etcd_isolation_count_ == 0 && cluster_.find_etcd_leader();
    if (had_leader && !has_leader) intervals.push_back({last_leader_time});
    if (has_leader) last_leader_time = get_timestamp();
    if (!had_leader && has_leader) intervals.back().end = last_leader_time;
    had_leader = has_leader;
  }
}

}  // namespace cuckoo::load
