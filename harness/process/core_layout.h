#pragma once

#include <istream>
#include <vector>

namespace cuckoo::process {

/// How the processes of one run share a machine.
struct CoreLayout {
  /// One for each mix thread, or none if the mixers run on `shared_cores` too.
  std::vector<int> mixer_cores;
  /// For the load generator and the other nodes.
  std::vector<int> shared_cores;
  /// If not empty, these two divide `shared_cores`. The coordinators and etcd run only on the
  /// first, and the real-time threads of the load generator only on the second.
  std::vector<int> control_cores;
  std::vector<int> client_cores;
};

/// Gives the mixers those of `allowed_cores` that have served the fewest device interrupts, unless
/// they would need more than half. A run that fills a large machine also gets control cores.
/// `interrupts` has the format of /proc/interrupts.
CoreLayout plan_core_layout(std::vector<int> allowed_cores, size_t mix_thread_count,
                            std::istream& interrupts);

}  // namespace cuckoo::process
