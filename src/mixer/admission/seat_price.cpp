#include "mixer/admission/seat_price.h"

#include <algorithm>

#include "base/frame.h"

namespace cuckoo::mixer {

uint32_t compute_thread_seat_limit(const SeatCosts& costs) {
  // Measured with workloads/worst-case.toml; see journal/seat-price.md. The overhead is kernel
  // I/O, encryption, protocol and the control thread's share.
  constexpr Duration kSocketOverheadPerMember = 20us;
  constexpr Duration kXdpOverheadPerMember = 13us;
  constexpr Duration kControlCostPerMember = 2500ns;
  constexpr Duration kBudgetPerCore = kFrameDuration * 80 / 100;
  // The engine is this much slower while the core's other hardware thread is busy.
  const Duration price = costs.engine_cost_per_member * 3 / 2 +
                         (costs.uses_xdp ? kXdpOverheadPerMember : kSocketOverheadPerMember);
  // All mix threads share one control thread.
  return std::min<size_t>(kBudgetPerCore / price,
                          kBudgetPerCore / kControlCostPerMember / costs.thread_count);
}

}  // namespace cuckoo::mixer
