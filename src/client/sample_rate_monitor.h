#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <optional>

#include "audio/signal.h"
#include "audio/song_clock/steering.h"

namespace cuckoo::client {

/// Detects a device whose real sample rate is outside the steering range, from the deviation in
/// each of the last ten seconds. A stall or an occasional missed callback does not count.
class SampleRateMonitor {
 public:
  /// Steering also has to cover the error of the device's system clock, against which the rate is
  /// measured, and to remove the error that a stall leaves.
  static constexpr double kMaxDeviation = 700e-6;
  static_assert(2 * kMaxDeviation < song_clock::kMaxRateDeviation);

  /// `sample_index` counts the samples of all earlier callbacks. Returns the real rate in Hz at the
  /// end of ten seconds in which it could not be followed.
  std::optional<double> record_callback(Time time, int64_t sample_index) {
    if (!window_start_) window_start_ = {time, sample_index};
    const Duration elapsed = time - window_start_->time;
    if (elapsed < kWindowDuration) return std::nullopt;
    deviations_[window_count_++ % deviations_.size()] =
        static_cast<double>(sample_index - window_start_->sample_index) /
            audio::to_samples(elapsed) -
        1;
    window_start_ = {time, sample_index};
    return window_count_ < deviations_.size() ? std::nullopt : find_wrong_rate();
  }

 private:
  struct Point {
    Time time;
    int64_t sample_index = 0;
  };

  static constexpr Duration kWindowDuration = 1s;
  static constexpr int kMinDeviatingWindowCount = 7;
  /// A window that is further from the typical one has a stall or a missed callback.
  static constexpr double kMaxJitterDeviation = 4000e-6;

  [[nodiscard]] std::optional<double> find_wrong_rate() const {
    auto sorted = deviations_;
    std::ranges::sort(sorted);
    const double median = sorted[sorted.size() / 2];
    double count = 0;
    double sum = 0;
    double square_sum = 0;
    int deviating_count = 0;
    for (const double deviation : deviations_) {
      if (deviation * median > 0 && std::abs(deviation) > kMaxDeviation / 2) ++deviating_count;
      if (std::abs(deviation - median) > kMaxJitterDeviation) continue;
      ++count;
      sum += deviation;
      square_sum += deviation * deviation;
    }
    // Jitter cannot hide a large deviation in any window.
    const int min_count = std::abs(median) > kMaxJitterDeviation
                              ? static_cast<int>(deviations_.size())
                              : kMinDeviatingWindowCount;
    const double mean = sum / count;
    // The timing errors of consecutive windows cancel, so the sum has the error of one.
    const double standard_error =
        std::sqrt(std::max(square_sum / count - mean * mean, 0.0)) / count;
    if (deviating_count < min_count || std::abs(mean) <= kMaxDeviation + 2 * standard_error)
      return std::nullopt;
    return kSampleRate * (1 + mean);
  }

  std::optional<Point> window_start_;
  std::array<double, 10> deviations_{};
  size_t window_count_ = 0;
};

}  // namespace cuckoo::client
