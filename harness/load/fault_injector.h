#pragma once

#include <set>

#include "base/scheduler.h"
#include "harness/history/records.h"
#include "harness/load/run_context.h"

namespace cuckoo::load {

/// Returns the mixers, stores and coordinators of `spec`.
std::vector<NodeRef> list_nodes(const workload::ClusterSpec& spec);

/// Records the faults of `workload` as injected by somebody else, at exactly their stated times.
/// Fails if a target, such as mixer:busiest, depends on the state of the run.
Status record_external_faults(const workload::Workload& workload, history::RunHistory& history);

/// Gives `history` the faults that all shards have in common: each lasts from its first start on
/// any of them to its last end.
Future<Status> merge_shard_faults(ShardGroup& shards, history::RunHistory& history,
                                  Duration timeout);

/// Applies and undoes the workload's faults, and records them and etcd's time without a leader. It
/// must live for as long as `scheduler` runs.
class FaultInjector {
 public:
  FaultInjector(RunContext& run, Scheduler& scheduler, Cluster& cluster,
                history::RunHistory& history);

  /// True once nothing is left to apply or undo within the sealing period.
  [[nodiscard]] bool is_finished() const { return pending_count_ == 0; }
  /// Adds no further period without a leader to the history.
  void stop_recording() { is_stopped_ = true; }

 private:
  [[nodiscard]] history::Timestamp get_timestamp() const {
    return history::to_timestamp(run_.to_run_time(scheduler_.now()));
  }
  Future<> sleep_until(Time time) { return scheduler_.sleep_for(time - scheduler_.now()); }
  /// Weights by node id. The target is the node with the highest sum over all shards.
  using Votes = std::map<std::string, uint64_t>;

  [[nodiscard]] bool is_first_shard() const;
  [[nodiscard]] Votes count_primary_seats() const;
  Votes find_etcd_leader();
  [[nodiscard]] std::set<std::string> find_room_mixers(const std::string& selector) const;
  Future<std::vector<NodeRef>> resolve_target(const workload::Fault& fault);
  Detached run_fault(const workload::Fault& fault);
  Detached inject_fault(const workload::Fault& fault, std::vector<NodeRef> nodes);
  Detached watch_etcd_leader(Time start_time);

  RunContext& run_;
  Scheduler& scheduler_;
  Cluster& cluster_;
  history::RunHistory& history_;
  std::multiset<std::string> stopped_node_ids_;
  size_t pending_count_ = 0;
  size_t etcd_isolation_count_ = 0;
  bool is_watching_leader_ = false;
  bool is_stopped_ = false;
};

}  // namespace cuckoo::load
