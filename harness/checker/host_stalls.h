#pragma once

#include "harness/checker/faults.h"

// The rule by which a stall of the host makes a late mix invalid instead of failed.

namespace cuckoo::checker {

inline constexpr Duration kMaxMixLateness = 5ms;
inline constexpr Duration kTimelinessWindow = 10s;

Duration measure_stalled_time(const history::CpuProbeRecord& probe, Period period);

/// Whether the probe outranked its mix thread, and the kernel's steal counter confirms its stalls.
bool is_probe_confirmed(const history::CpuProbeRecord& probe);

/// Whether a confirmed stall of the mix thread's own CPU explains why `mix` left after `due_time`.
bool is_covered_by_stall(const history::RunHistory& run, const history::RoomHistory& room,
                         const history::MixRecord& mix, Duration due_time);

}  // namespace cuckoo::checker
