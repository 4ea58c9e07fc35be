#pragma once

#include <optional>

#include "audio/signal.h"

namespace cuckoo::client {

/// Removes scheduling jitter from the times of audio callbacks. A callback can run late but not
/// early, so the earliest recent ones, relative to the sample count, show the device's own timing.
class CallbackClock {
 public:
  Time filter_time(Time now, size_t sample_count) {
    Time time =
        expected_time_ && now - *expected_time_ < kMaxJitter ? std::min(now, *expected_time_) : now;
    min_lateness_ = std::min(min_lateness_, now - time);
    if (now - window_start_ >= kWindowDuration) {
      time += min_lateness_;
      min_lateness_ = Duration::max();
      window_start_ = now;
    }
    expected_time_ = time + audio::from_samples(static_cast<double>(sample_count));
    return time;
  }

 private:
  /// A longer delay means that the device was stopped.
  static constexpr Duration kMaxJitter = 200ms;
  static constexpr Duration kWindowDuration = 500ms;

  std::optional<Time> expected_time_;
  Time window_start_;
  Duration min_lateness_ = Duration::max();
};

}  // namespace cuckoo::client
