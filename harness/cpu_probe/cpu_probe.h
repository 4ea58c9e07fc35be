#pragma once

#include <sys/types.h>

#include <deque>
#include <thread>

#include "harness/history/records.h"

// Measures the host's stalls. It calls no code of the mixer or of src/platform, so that a bug in
// that code cannot pass for a stall.

namespace cuckoo::cpu_probe {

/// A real-time thread that records each time it wakes late on the CPU of one mix thread.
class CpuProbe {
 public:
  /// `record` names the mix thread, and has its `core` and `mixer_priority`.
  explicit CpuProbe(history::CpuProbeRecord record);

  /// The record's times count from `origin`, a time of CLOCK_MONOTONIC.
  history::CpuProbeRecord stop_probe(Time origin);

 private:
  void run_probe(const std::stop_token& stop);

  history::CpuProbeRecord record_;
  Duration start_steal_time_;
  std::vector<std::pair<Duration, Duration>> stalls_;
  std::jthread thread_;
};

/// Adds a probe for each mix thread of the process `mixer_pid` that is pinned to one CPU.
/// `first_port` is the UDP port of its first mix thread.
void start_probes(std::deque<CpuProbe>& probes, pid_t mixer_pid, const std::string& node_id,
                  uint16_t first_port);

/// Stops and removes all of `probes`.
std::vector<history::CpuProbeRecord> stop_probes(std::deque<CpuProbe>& probes, Time origin);

}  // namespace cuckoo::cpu_probe
