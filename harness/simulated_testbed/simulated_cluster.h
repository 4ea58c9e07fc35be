#pragma once

#include "base/http/http.h"
#include "harness/load/cluster.h"
#include "harness/simulated_disk/simulated_disk.h"
#include "harness/simulator/bucket.h"
#include "harness/simulator/simulation.h"
#include "mixer/mixer.h"
#include "store/replica/store_node.h"

namespace cuckoo::simulator {

/// Lets tests plant bugs in the servers, and degrade their network.
struct ClusterHooks {
  /// Called before each run of a mixer. It may wrap create_engine and the threads' sockets.
  std::function<void(Scheduler&, mixer::MixerOptions&)> adjust_mixer;
  /// Called once for each store.
  std::function<void(harness::SimulatedDisk&)> adjust_disk;
  /// Called before any node starts.
  std::function<void(Network&)> adjust_network;
  /// Called before any node starts.
  std::function<void(Etcd&, World&)> adjust_etcd;
  /// Called before any node starts, if the workload has an archive.
  std::function<void(Bucket&)> adjust_bucket;
};

/// The production mixers, stores and coordinators, on simulated processes, disks and etcd.
class SimulatedCluster final : public load::Cluster {
 public:
  /// The host of all members. A partition from "clients" cuts it off.
  static constexpr const char* kClientHost = "clients";

  SimulatedCluster(Simulation& simulation, workload::ClusterSpec spec, bool mixes_audio,
                   ClusterHooks hooks);
  ~SimulatedCluster() override;

  Result<load::ClusterAccess> start_nodes() override;
  Status apply_fault(const workload::Fault& fault,
                     const std::vector<load::NodeRef>& nodes) override;
  Status undo_fault(const workload::Fault& fault, const std::vector<load::NodeRef>& nodes) override;
  void start_bucket_faults(Duration delay) override;
  bool poll_archive() override;
  Result<size_t> find_etcd_leader() override;
  /// Virtual time has no CPU, and simulated processes share one heap.
  std::vector<load::NodeUsage> measure_usage() override { return {}; }

  /// Repeats `cuckoo cluster recover` with the stores that run, until it succeeds. A wipe of all
  /// etcd members calls it.
  Future<> recover_cluster();
  /// Restarts the first store with the file retire-former-disks.
  void retire_former_disks();

  Future<Result<http::Response>> send_http_request(Process& client, const std::string& origin,
                                                   http::Request request, Duration timeout);

 private:
  struct Server;
  struct Machine {
    std::unique_ptr<Server> server;  ///< Null while the node is down.
    Process* last_process = nullptr;
    harness::SimulatedDisk disk;
    std::optional<harness::SimulatedDisk::Image> disk_copy;
    bool restarts_after_exit = false;
    /// The steal_cpu fault in force, if any.
    const workload::Fault* steal_fault = nullptr;
  };

  void start_node(load::NodeRef node, store::StoreOptions store_options = {});
  /// From now on, acts as an operator who accepts the loss of each store that has a loss id.
  Detached accept_losses();
  void start_mixer(Server& server);
  void drain_node(load::NodeRef node);
  Detached steal_cpu(const workload::Fault& fault, load::NodeRef node);
  std::vector<Process*> get_processes(load::NodeRef node);
  void end_node(load::NodeRef node, void (Process::*end_process)());
  Status damage_disk(workload::FaultAction action, Machine& machine);
  Status apply_to_node(const workload::Fault& fault, load::NodeRef node);
  void undo_on_node(const workload::Fault& fault, load::NodeRef node);
  void set_sync_delay(load::NodeRef node, Duration delay);
  [[nodiscard]] Network::HostSet get_peer_hosts(const workload::Fault& fault) const;

  Simulation& simulation_;
  workload::ClusterSpec spec_;
  bool mixes_audio_;
  ClusterHooks hooks_;
  Process& supervisor_;
  std::unique_ptr<Node> operator_node_;
  bool is_operator_present_ = false;
  std::optional<Bucket> bucket_;
  Time bucket_fault_end_time_;
  std::optional<Time> archive_end_time_;
  std::map<load::NodeRef, Machine> machines_;
  std::map<std::pair<const workload::Fault*, load::NodeRef>, Network::PartitionId> partitions_;
};

}  // namespace cuckoo::simulator
