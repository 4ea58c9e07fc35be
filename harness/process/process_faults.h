#pragma once

#include <set>
#include <thread>

#include "app/local_cluster/local_cluster.h"
#include "harness/load/cluster.h"
#include "harness/process/partition_proxy.h"

namespace cuckoo::process {

/// Applies a workload's faults to the processes of a local cluster, without privileges.
/// docs/real-faults.md describes each mechanism.
class ProcessFaults {
 public:
  using Nodes = std::vector<load::NodeRef>;

  /// False if signals alone make `fault`, so that the nodes can run the product's binary.
  static bool needs_fault_node(const workload::Fault& fault);

  ProcessFaults(local_cluster::LocalCluster& cluster, uint64_t seed);

  /// Call between planning and starting the cluster.
  Status prepare_faults(const std::vector<workload::Fault>& faults);
  /// Call whenever etcd members have started.
  void record_etcd_pids();

  Status apply_fault(const workload::Fault& fault, const Nodes& nodes);
  Status undo_fault(const workload::Fault& fault, const Nodes& nodes);
  /// Starts `nodes` and the etcd members of the coordinators among them, in place of any earlier
  /// run.
  Status restart_nodes(const Nodes& nodes);
  /// Describes the last exit of the node that no fault caused. Empty if there was none.
  std::string describe_crash(const load::NodeRef& node);

 private:
  /// One side of a connection: a node, an etcd member, or all clients.
  struct Peer {
    void record_crash();

    workload::PeerGroup group = workload::PeerGroup::kClients;
    std::vector<uint16_t> ports;
    local_cluster::ManagedProcess* process = nullptr;
    std::shared_ptr<FaultSwitches> switches;
    bool is_killed = false;
    bool is_paused = false;
    bool is_draining = false;
    /// Of a steal_cpu fault, whose `staller` runs while the process is neither killed nor paused.
    double stolen_cpu_fraction = 0;
    std::jthread staller;
    std::string crash_description;
  };

  struct Partition {
    bool operator==(const Partition&) const = default;

    std::set<const Peer*> targets;
    std::vector<workload::PeerGroup> groups;
    bool is_one_way = false;
  };

  Status insert_proxies();
  /// Calls `change`, which may signal or restart `nodes`, while no staller signals them.
  Status change_without_stallers(const Nodes& nodes, const std::function<Status()>& change);
  Status start_fault(const workload::Fault& fault, const Nodes& nodes);
  Status end_fault(const workload::Fault& fault, const Nodes& nodes);
  [[nodiscard]] bool has_etcd_member(const load::NodeRef& node) const;
  /// A coordinator yields its etcd member too.
  std::vector<Peer*> find_peers(const Nodes& nodes);
  /// Handles the faults that FaultSwitches carry, and returns false for the others.
  bool set_switches(const workload::Fault& fault, const Nodes& nodes, bool is_active);
  [[nodiscard]] bool is_blocked(const Peer& sender, const Peer& receiver) const;
  void publish_partitions();
  Status damage_disk(workload::FaultAction action, const Peer& peer);

  local_cluster::LocalCluster& cluster_;
  SeededRandom random_;
  std::map<std::string, Peer> peers_;
  Peer& clients_ = peers_["clients"];
  std::vector<Partition> partitions_;
  std::vector<std::atomic<pid_t>> etcd_pids_;
  PartitionProxy proxy_;
};

}  // namespace cuckoo::process
