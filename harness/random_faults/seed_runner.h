#pragma once

#include "harness/checker/summary.h"
#include "harness/load/voice_library.h"
#include "harness/workload/workload.h"

namespace cuckoo::random_faults {

/// Simulates and checks `workload`. Returns one line for each failed check and for each reason
/// that the run is invalid, or an empty string if it passed.
std::string find_failures(const Result<workload::Workload>& workload);

/// A batch of small runs. `survivors` and `store_isolation` compare shares to 0.2 points, which is
/// one frame in a run of three rooms, so they pool the rooms of the whole batch. Every other check
/// judges each run alone. Thread-safe.
///
/// A command can take three commits, so the system misses the 2 s limit on its latency if a fault
/// delays each commit by more than 650 ms. Those latencies are reported apart, and their limit is
/// 2 s plus three commits, or none if every commit times out.
class SeedBatch {
 public:
  /// As find_failures(), without the two pooled checks.
  std::string add_run(const Result<workload::Workload>& workload);
  std::string find_pooled_failures();
  checker::Histogram get_slow_etcd_command_latency();

 private:
  load::VoiceLibrary voices_{0, 0};
  std::mutex mutex_;
  /// Its faults are indexed by history::NodeRole.
  checker::Summary pool_;
};

}  // namespace cuckoo::random_faults
