#pragma once

#include "base/time.h"

namespace cuckoo::mixer {

/// Without members, the primary's silence is a standby's only evidence.
inline constexpr Duration kBeaconTimeout = 1s;
/// For a question to another of the room's mixers, which the next round repeats.
inline constexpr Duration kPrimaryStatusTimeout = 200ms;

}  // namespace cuckoo::mixer
