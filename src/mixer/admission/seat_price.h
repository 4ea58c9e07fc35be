#pragma once

#include <cstdint>

#include "base/time.h"

namespace cuckoo::mixer {

struct SeatCosts {
  /// Of engine::CostProbe.
  Duration engine_cost_per_member{};
  bool uses_xdp = false;
  size_t thread_count = 1;
  /// The part of a core that the CPU quota leaves each thread.
  double core_share = 1;
};

/// Returns MixerOptions::thread_seat_limit.
uint32_t compute_thread_seat_limit(const SeatCosts& costs);

/// Returns the number of seats whose time relaying `member_count` members' TLS tunnels takes.
int compute_tunnel_seat_count(int64_t member_count, uint32_t thread_seat_limit);

}  // namespace cuckoo::mixer
