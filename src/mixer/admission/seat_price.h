#pragma once

#include <cstdint>

#include "base/time.h"

namespace cuckoo::mixer {

struct SeatCosts {
  /// Of engine::CostProbe.
  Duration engine_cost_per_member{};
  bool uses_xdp = false;
  size_t thread_count = 1;
};

/// Returns MixerOptions::thread_seat_limit.
uint32_t compute_thread_seat_limit(const SeatCosts& costs);

}  // namespace cuckoo::mixer
