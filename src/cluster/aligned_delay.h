#pragma once

#include "base/scheduler.h"

namespace cuckoo::cluster {

/// Returns the delay until the next run of a periodic call for the node `incarnation`, one of
/// `node_count`. Groups of about 32 nodes share their wall times, because waking a process costs
/// more than a small request does.
inline Duration get_aligned_delay(const Scheduler& scheduler, Duration interval,
                                  uint64_t incarnation = 0, size_t node_count = 1) {
  constexpr size_t kGroupSize = 32;
  const auto group_count = static_cast<int64_t>(1 + node_count / kGroupSize);
  const auto group_index = static_cast<int64_t>(incarnation % group_count);
  const Duration phase =
      scheduler.get_wall_time().time_since_epoch() + interval * group_index / group_count;
  // A timer that fires just before the wall clock's boundary must not cause two calls.
  constexpr Duration kMinDelay = 10ms;
  return kMinDelay + interval - (phase + kMinDelay) % interval;
}

}  // namespace cuckoo::cluster
