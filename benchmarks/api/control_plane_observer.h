#pragma once

#include "benchmarks/api/take_tracker.h"

namespace cuckoo::benchmarks {

/// Makes the calls of a backend that follows the event feed and of an open console, and reports
/// the cluster's size and resource use.
class ControlPlaneObserver {
 public:
  /// Cumulative counts at one time.
  struct Sample {
    Time time;
    uint64_t finished_take_count = 0;
    /// By role, summed over its processes.
    std::map<std::string, platform::ProcessUsage> usages;
    /// By metrics origin, for the etcd members that answered.
    std::map<std::string, std::map<std::string, double>> etcd_metrics;
  };

  /// `cluster` is null if the processes are not children of this one.
  ControlPlaneObserver(ClusterClients& clients, LatencyTable& latencies, TakeTracker& takes,
                       BenchmarkCluster* cluster);

  Sample take_sample();
  /// Rates cover the time between the samples.
  void print_report(const Sample& first, const Sample& last);

 private:
  Detached follow_events();
  Detached poll_console_routes();

  ClusterClients& clients_;
  LatencyTable& latencies_;
  TakeTracker& takes_;
  BenchmarkCluster* cluster_;
  api::ClusterStatus status_;
  uint64_t finished_take_count_ = 0;
};

}  // namespace cuckoo::benchmarks
