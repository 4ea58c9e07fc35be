#pragma once

#include <array>

#include "base/time.h"

namespace cuckoo::song_clock {

/// What one round trip proves about (room time - local time), as no delay is negative.
struct OffsetBounds {
  Duration lower = Duration::min();
  Duration upper = Duration::max();
};

/// Estimates (room time - local time) from the fastest recent packet in each direction. Once
/// settled it only slews, so that a route change shows up as link delay and not as a clock step.
/// Its error is half the link's asymmetry, which the lead and the playout delay absorb.
class ClockEstimator {
 public:
  void record_sample(Time now, OffsetBounds sample);

  [[nodiscard]] bool is_synchronized() const { return sample_count_ > 0; }
  [[nodiscard]] Duration get_offset() const { return offset_; }

 private:
  [[nodiscard]] OffsetBounds get_window_bounds() const;

  Duration offset_{};
  int64_t sample_count_ = 0;
  Time last_sample_time_;
  Time bucket_start_;
  /// One per second, newest first.
  std::array<OffsetBounds, 6> buckets_{};
};

}  // namespace cuckoo::song_clock
