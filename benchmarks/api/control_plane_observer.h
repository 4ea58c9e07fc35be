#pragma once

#include "benchmarks/api/benchmark_cluster.h"

namespace cuckoo::benchmarks {

/// Makes the calls of a backend that follows the event feed and of an open console, and reports
/// the cluster's size and resource use.
class ControlPlaneObserver {
 public:
  /// `processes` are those of the cluster that run on this machine.
  ControlPlaneObserver(ClusterClients& clients, LatencyTable& latencies,
                       std::vector<local_cluster::ManagedProcess*> processes);

  /// Rates cover the time since the last call.
  void print_report();

 private:
  Detached follow_events();
  Detached poll_console_routes();
  Result<etcd::wire::StatusResponse> read_etcd_status();
  void print_process_usage(double elapsed_s);

  ClusterClients& clients_;
  LatencyTable& latencies_;
  std::vector<local_cluster::ManagedProcess*> processes_;
  Time last_time_ = clients_.loop.now();
  int64_t last_revision_ = 0;
  std::map<std::string, platform::ProcessUsage> last_usages_;
  api::ClusterStatus status_;
  uint64_t finished_take_count_ = 0;
};

}  // namespace cuckoo::benchmarks
