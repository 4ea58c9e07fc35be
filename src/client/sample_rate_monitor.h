#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <optional>
#include <span>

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
    if (!window_start_) window_start_ = origin_ = {time, sample_index};
    slip_ = audio::from_samples(static_cast<double>(sample_index - origin_.sample_index)) -
            (time - origin_.time);
    max_slip_ = std::max(max_slip_, slip_);
    const Duration elapsed = time - window_start_->time;
    if (elapsed < kWindowDuration) return std::nullopt;
    const double deviation = static_cast<double>(sample_index - window_start_->sample_index) /
                                 audio::to_samples(elapsed) -
                             1;
    history_[window_count_ % history_.size()] = deviation;
    deviations_[window_count_++ % deviations_.size()] = deviation;
    window_start_ = {time, sample_index};
    if (window_count_ < deviations_.size()) return std::nullopt;
    const std::optional<double> gaining_rate_hz =
        window_count_ % deviations_.size() == 0 ? finish_gain_period(time) : std::nullopt;
    const std::optional<double> rate_hz = find_wrong_rate();
    return rate_hz ? rate_hz : gaining_rate_hz;
  }

  /// The duration of the samples so far, minus the time that they took. It shows a wrong rate that
  /// record_callback() cannot tell from missed callbacks or from a backlog.
  [[nodiscard]] Duration get_slip() const { return slip_; }

 private:
  struct Point {
    Time time;
    int64_t sample_index = 0;
  };

  struct GainPeriodEnd {
    Time time;
    Duration max_slip{};
  };

  static constexpr Duration kWindowDuration = 1s;
  /// Exceeds the error that a timer of 10 ms causes in a gain.
  static constexpr Duration kGainMargin = 15ms;
  static constexpr int kMinDeviatingWindowCount = 7;
  /// A window that is further from the typical one has a stall or a missed callback.
  static constexpr double kMaxJitterDeviation = 4000e-6;

  /// A timer delivers a fast device's extra samples in steps, which find_wrong_rate() omits. Only
  /// such a device sets a new maximum of the slip in each of three periods: a catch-up after a
  /// stall sets none, and a backlog at the first callback ends.
  std::optional<double> finish_gain_period(Time time) {
    if (window_count_ == deviations_.size()) period_ends_.fill({origin_.time});
    std::shift_left(period_ends_.begin(), period_ends_.end(), 1);
    period_ends_.back() = {time, max_slip_};
    const auto get_excess = [](const GainPeriodEnd& first, const GainPeriodEnd& last) {
      return to_seconds(last.max_slip - first.max_slip) -
             kMaxDeviation * to_seconds(last.time - first.time);
    };
    for (size_t index = 1; index < period_ends_.size(); ++index) {
      if (get_excess(period_ends_[index - 1], period_ends_[index]) <= 0) return std::nullopt;
    }
    const double excess = get_excess(period_ends_.front(), period_ends_.back());
    if (excess <= to_seconds(kGainMargin)) return std::nullopt;
    return kSampleRate *
           (1 + kMaxDeviation + excess / to_seconds(time - period_ends_.front().time));
  }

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
    if (deviating_count < min_count || std::abs(mean) <= kMaxDeviation + 2 * standard_error ||
        !exceeds_timing_noise(std::copysign(1.0, mean)))
      return std::nullopt;
    return kSampleRate * (1 + mean);
  }

  /// True if the drift in the direction of `sign`, over the last ten or more windows without
  /// omissions, exceeds kMaxDeviation by more than uneven callbacks can explain.
  [[nodiscard]] bool exceeds_timing_noise(double sign) const {
    const size_t history_count = std::min(window_count_, history_.size());
    auto sorted = history_;
    std::ranges::sort(std::span(sorted).first(history_count));
    // Stalls and missed callbacks only lower a deviation, so the upper half shows the jitter.
    const double jitter = 2 * (sorted[history_count - 2] - sorted[history_count / 2]);
    // Callbacks that wait for a hardware period drift in steps, and revert in one rare jump.
    const bool is_steady = std::ranges::all_of(
        deviations_, [&](double deviation) { return sign * deviation > kMaxDeviation / 2; });
    const auto [min_deviation, max_deviation] =
        is_steady ? std::ranges::minmax(deviations_)
                  : std::ranges::minmax(std::span(sorted).first(history_count));
    const double noise = std::max(jitter, max_deviation - min_deviation);
    double excess = 0;
    for (size_t count = 1; count <= history_count; ++count) {
      excess += sign * history_[(window_count_ - count) % history_.size()] - kMaxDeviation;
      if (count >= deviations_.size() && excess > noise) return true;
    }
    return false;
  }

  Point origin_;
  Duration slip_{};
  Duration max_slip_{};
  std::array<GainPeriodEnd, 4> period_ends_{};
  std::optional<Point> window_start_;
  std::array<double, 10> deviations_{};
  std::array<double, 30> history_{};
  size_t window_count_ = 0;
};

}  // namespace cuckoo::client
