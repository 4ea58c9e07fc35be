#pragma once

#include "base/time.h"

namespace cuckoo::protocol {

/// Room clocks start here, so that leads and negative deadlines never reach below zero.
inline constexpr Duration kInitialRoomTime = 10s;

}  // namespace cuckoo::protocol
