#pragma once

#include <atomic>

#include "client/callback_clock.h"

namespace cuckoo::client {

/// The time of each callback, for an audio thread that has no monotonic clock. It is the duration
/// of the earlier samples plus an offset. Another thread derives that offset from the sample count
/// and its own clock. A stall of that thread only delays the offset's next correction.
class ObservedClock {
 public:
  /// Audio thread: returns the time of a block of `sample_count` samples at kSampleRate, or nullopt
  /// until observe_progress() has seen a block.
  std::optional<Time> begin_block(size_t sample_count) {
    const int64_t index = next_index_;
    next_index_ += static_cast<int64_t>(sample_count);
    block_index_ = index;
    const Time origin = origin_;
    if (origin == kUnknownOrigin) return std::nullopt;
    return origin + audio::from_samples(static_cast<double>(index));
  }

  /// Audio thread: true if the observing thread should be woken, so that some of its readings
  /// closely follow a callback.
  bool take_wakeup_request() {
    if (next_index_ < next_wakeup_index_) return false;
    next_wakeup_index_ = next_index_ + kWakeupIntervalSamples;
    return true;
  }

  /// Observing thread: returns by how much the device is behind its earlier timing.
  Duration observe_progress(const auto& read_clock) {
    // In this order, a reading can be late but not early.
    const int64_t index = block_index_;
    const Time now = read_clock();
    if (index < 0) return {};
    const Duration duration = audio::from_samples(static_cast<double>(index));
    const Time previous_origin = origin_;
    if (index != observed_index_) {
      filter_.add_samples(index - std::exchange(observed_index_, index));
      origin_ = filter_.filter_time(now, 0) - duration;
    }
    return previous_origin == kUnknownOrigin ? Duration() : now - duration - previous_origin;
  }

 private:
  static constexpr Time kUnknownOrigin = Time::min();
  /// Seven render quanta, so that wakeups fall on each part of a device's buffer.
  static constexpr int64_t kWakeupIntervalSamples = int64_t{7} * 128;

  /// The first sample of the newest block.
  std::atomic<int64_t> block_index_ = -1;
  /// The time of sample 0.
  std::atomic<Time> origin_ = kUnknownOrigin;

  // The audio thread's.
  int64_t next_index_ = 0;
  int64_t next_wakeup_index_ = 0;

  // The observing thread's.
  int64_t observed_index_ = -1;
  CallbackClock filter_;
};

}  // namespace cuckoo::client
