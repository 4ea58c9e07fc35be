#include "mixer/admission/seat_price.h"

#include <algorithm>

#include "base/frame.h"

namespace cuckoo::mixer {
namespace {

constexpr Duration kBudgetPerCore = kFrameDuration * 80 / 100;

/// Returns the time per tick that a thread has for its seats. It is never 0.
Duration compute_thread_budget(double core_share) {
  // A thread with few members spends more on wake-ups for each; see journal/seat-price.md.
  constexpr double kWakeUpShare = 0.06;
  constexpr Duration kMinBudget = 10us;
  const double share = (core_share - kWakeUpShare) / (1 - kWakeUpShare);
  return std::max(std::chrono::round<Duration>(share * kBudgetPerCore), kMinBudget);
}

/// Returns a member's time per tick for kernel I/O, encryption, the protocol, and the control and
/// writer threads.
Duration estimate_overhead(const SeatCosts& costs) {
  // Measured on Zen 3 with workloads/worst-case.toml; see journal/command-bursts.md.
  constexpr Duration kMinOverhead = 13us;
  // A slower engine shows a slower CPU, up to a cost that shows another kind of engine.
  constexpr Duration kMaxOverhead = 20us;
  return std::clamp(costs.engine_cost_per_member * 7 / 4, kMinOverhead, kMaxOverhead);
}

}  // namespace

uint32_t compute_thread_seat_limit(const SeatCosts& costs) {
  // Measured in the busiest second of a takeover; see journal/saving-path.md.
  constexpr Duration kControlCostPerMember = 1600ns;
  // The engine is this much slower while the core's other hardware thread is busy.
  const Duration price = costs.engine_cost_per_member * 3 / 2 + estimate_overhead(costs);
  // All mix threads share one control thread.
  return std::min<size_t>(compute_thread_budget(costs.core_share) / price,
                          kBudgetPerCore / kControlCostPerMember / costs.thread_count);
}

int compute_relay_seat_count(const RelayedMembers& members, uint32_t thread_seat_limit,
                             double core_share) {
  // Measured with tests/load/measure_tunnel_overload.py.
  constexpr Duration kTunnelCostPerMember = 40us;
  // Measured with benchmarks/browser_relay_benchmark.cpp; see journal/browser-transport.md.
  constexpr Duration kBrowserCostPerMember = 45us;
  const Duration cost =
      members.tunnel_count * kTunnelCostPerMember + members.browser_count * kBrowserCostPerMember;
  return static_cast<int>(thread_seat_limit * cost / compute_thread_budget(core_share));
}

}  // namespace cuckoo::mixer
