#pragma once

#include <chrono>
#include <cstdint>

namespace cuckoo {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;

/// A reading of one process's monotonic clock. Readings of different processes are unrelated.
using Time = std::chrono::time_point<std::chrono::steady_clock, Duration>;

/// Unix time. It can jump, so it serves only for expiry dates and display.
using WallTime = std::chrono::time_point<std::chrono::system_clock, Duration>;

/// A reading of a room's clock, which its primary mixer owns. Zero is the start of tick 0.
struct RoomClock {
  using duration = Duration;
};
using RoomTime = std::chrono::time_point<RoomClock, Duration>;

constexpr double to_seconds(Duration duration) {
  return static_cast<double>(duration.count()) / 1e9;
}
constexpr double to_milliseconds(Duration duration) {
  return static_cast<double>(duration.count()) / 1e6;
}
constexpr Duration from_seconds(double seconds) {
  return Duration(static_cast<int64_t>(seconds * 1e9));
}
constexpr Duration from_milliseconds(double milliseconds) {
  return Duration(static_cast<int64_t>(milliseconds * 1e6));
}
constexpr int64_t to_unix_ms(WallTime time) { return time.time_since_epoch() / 1ms; }

}  // namespace cuckoo
