#pragma once

#include "harness/checker/summary.h"
#include "harness/load/voice_library.h"
#include "harness/workload/workload.h"

namespace cuckoo::random_faults {

/// Simulates and checks `workload`. Returns one line for each failed check and for each reason
/// that the run is invalid, or an empty string if it passed.
std::string find_failures(const Result<workload::Workload>& workload);

/// A batch of small runs. `survivors` and `store_isolation` compare shares to 0.2 points, which is
/// one frame in a run of three rooms. So that limit applies to pools of consecutive runs, and one
/// run fails it only by a rise beyond chance. Every other limit applies to each run alone.
/// Thread-safe.
class SeedBatch {
 public:
  /// In smaller pools, one singer who joins on a slow link can move the 99th percentile of lag.
  static constexpr size_t kPoolSize = 250;

  explicit SeedBatch(size_t run_count)
      : run_count_(run_count),
        pools_(std::max<size_t>(1, run_count / kPoolSize)),
        steady_pools_(std::max<size_t>(1, run_count / kSteadyPoolSize)) {}

  /// As find_failures(), without the pooled checks. `run_index` is below the run count.
  std::string add_run(size_t run_index, const Result<workload::Workload>& workload);
  std::string find_pooled_failures();
  checker::Histogram get_slow_etcd_command_latency();

 private:
  /// For the rooms without a later join or a link change.
  static constexpr size_t kSteadyPoolSize = 100;

  const size_t run_count_;
  load::VoiceLibrary voices_{0, 0};
  std::mutex mutex_;
  /// Their faults are indexed by history::NodeRole.
  std::vector<checker::Summary> pools_;
  std::vector<checker::Summary> steady_pools_;
  checker::Histogram slow_etcd_command_latency_;
};

}  // namespace cuckoo::random_faults
