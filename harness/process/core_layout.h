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
};

/// Gives the mixers those of `allowed_cores` that have served the fewest device interrupts, unless
/// they would need more than half. `interrupts` has the format of /proc/interrupts.
CoreLayout plan_core_layout(std::vector<int> allowed_cores, size_t mix_thread_count,
                            std::istream& interrupts);

}  // namespace cuckoo::process
