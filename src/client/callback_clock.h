#pragma once

#include <optional>
#include <utility>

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
    const std::optional<Duration> missed = detect_missed_callbacks(now - time, time);
    if (missed || now - window_start_ >= kWindowDuration) {
      time += missed.value_or(min_lateness_);
      min_lateness_ = Duration::max();
      window_start_ = now;
    }
    expected_time_ = time;
    add_samples(sample_count);
    return time;
  }

  /// Adds the samples of callbacks whose times are not passed to filter_time().
  void add_samples(size_t sample_count) {
    if (expected_time_) *expected_time_ += audio::from_samples(static_cast<double>(sample_count));
  }

 private:
  /// Consecutive callbacks that are all late by about the same time.
  struct LateRun {
    Time start_time;
    Duration min_lateness{};
    Duration max_lateness{};
    int callback_count = 0;
  };

  /// A longer delay means that the device was stopped.
  static constexpr Duration kMaxJitter = 200ms;
  static constexpr Duration kWindowDuration = 500ms;
  static constexpr Duration kMinMissedDuration = 4ms;
  static constexpr Duration kMinRunDuration = 8ms;
  static constexpr int kMinRunCallbackCount = 3;

  /// A stalled thread catches up in a burst. A device that has dropped samples instead goes on at
  /// its normal pace, late by their duration. Returns that duration.
  std::optional<Duration> detect_missed_callbacks(Duration lateness, Time time) {
    const bool is_late = lateness > kMinMissedDuration + 4 * mean_lateness_;
    // One late callback moves the mean too little to hide the rest of its run.
    mean_lateness_ += (lateness - mean_lateness_) / 128;
    if (!is_late) {
      late_run_ = {};
      return std::nullopt;
    }
    LateRun& run = late_run_;
    if (run.callback_count == 0) run = {time, lateness, lateness};
    run.min_lateness = std::min(run.min_lateness, lateness);
    run.max_lateness = std::max(run.max_lateness, lateness);
    if (++run.callback_count < kMinRunCallbackCount || time - run.start_time < kMinRunDuration)
      return std::nullopt;
    const LateRun finished = std::exchange(run, {});
    if (finished.max_lateness - finished.min_lateness >= (time - finished.start_time) / 4)
      return std::nullopt;
    return finished.min_lateness;
  }

  std::optional<Time> expected_time_;
  Time window_start_;
  Duration min_lateness_ = Duration::max();
  /// Starts high, so that nothing is detected until the device's usual jitter is known.
  Duration mean_lateness_ = 20ms;
  LateRun late_run_;
};

}  // namespace cuckoo::client
