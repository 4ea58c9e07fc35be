#pragma once

#include <cmath>

#include "base/random.h"
#include "base/time.h"

namespace cuckoo::load {

/// One cycle of a steal_cpu fault, real or simulated: the process runs, and is then stalled.
struct StolenCpuCycle {
  Duration run_time{};
  Duration stall_time{};
};

/// On average, `cpu_fraction` of the cycles' time is stalled. It must be above 0 and below 1.
inline StolenCpuCycle draw_stolen_cpu_cycle(Random& random, double cpu_fraction) {
  constexpr double kMinStallMs = 5;
  constexpr double kMaxStallMs = 30;
  const double mean_run_ms = (kMinStallMs + kMaxStallMs) / 2 * (1 - cpu_fraction) / cpu_fraction;
  const double run_ms = -mean_run_ms * std::log1p(-random.draw_fraction());
  const double stall_ms = std::lerp(kMinStallMs, kMaxStallMs, random.draw_fraction());
  return {from_milliseconds(run_ms), from_milliseconds(stall_ms)};
}

}  // namespace cuckoo::load
