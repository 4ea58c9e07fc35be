#pragma once

#include <cstdint>

#include "base/time.h"

namespace cuckoo::mixer {

struct SeatCosts {
  /// Of engine::CostProbe.
  Duration engine_cost_per_member{};
  size_t thread_count = 1;
  /// The part of a core that the CPU quota leaves each thread.
  double core_share = 1;
};

/// Returns MixerOptions::thread_seat_limit.
uint32_t compute_thread_seat_limit(const SeatCosts& costs);

/// The members whose mixes pass through a relay.
struct RelayedMembers {
  int64_t tunnel_count = 0;
  int64_t browser_count = 0;
};

/// Returns the number of seats whose time relaying `members` takes.
int compute_relay_seat_count(const RelayedMembers& members, uint32_t thread_seat_limit,
                             double core_share);

}  // namespace cuckoo::mixer
