#pragma once

#include <algorithm>

#include "mixer/failover/peer_rpc.pb.h"
#include "mixer/realtime/failover_timing.h"

namespace cuckoo::mixer {

/// Converts a peer's monotonic time to this mixer's, so that a message that was held up shows its
/// age. The result is never too early.
class PeerClock {
 public:
  /// The peer read `reading` between `request_time` and `reply_time`.
  void record_reading(const pb::ClockReading& reading, Time request_time, Time reply_time) {
    const Time previous_bound = convert_reading(reading, reply_time);
    // A bound before `request_time` is wrong: one of the clocks has stopped meanwhile.
    local_time_ = previous_bound >= request_time ? previous_bound : reply_time;
    reading_ = reading;
  }

  /// Returns the latest time at which `reading` can have been taken, given that it arrived by
  /// `arrival_time`.
  [[nodiscard]] Time convert_reading(const pb::ClockReading& reading, Time arrival_time) const {
    if (reading.incarnation() == 0 || reading.incarnation() != reading_.incarnation())
      return arrival_time;
    const Duration interval(reading.time_ns() - reading_.time_ns());
    return std::min(arrival_time,
                    local_time_ + interval + std::chrono::abs(interval) / kClockRateTolerance);
  }

 private:
  pb::ClockReading reading_;
  Time local_time_;
};

}  // namespace cuckoo::mixer
