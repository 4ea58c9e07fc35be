#pragma once

#include <cmath>
#include <optional>
#include <utility>

#include "audio/signal.h"
#include "audio/song_clock/steering.h"

namespace cuckoo::client {

/// Detects a device whose real sample rate is outside the steering range. The error must have the
/// same sign in every one of ten seconds, which a stall or an occasional missed callback does not
/// cause.
class SampleRateMonitor {
 public:
  /// `sample_index` counts the samples of all earlier callbacks. Returns the real rate in Hz at the
  /// end of each ten seconds in which it could not be followed.
  std::optional<double> record_callback(Time time, int64_t sample_index) {
    const Point point{time, sample_index};
    if (!window_start_) window_start_ = run_start_ = point;
    if (time - window_start_->time < kWindowDuration) return std::nullopt;
    const double deviation = get_deviation(*window_start_, point);
    const bool continues_run =
        std::abs(deviation) > kMaxDeviation / 2 && deviation * get_deviation(run_start_, point) > 0;
    window_start_ = point;
    if (continues_run && ++window_count_ < kRunWindowCount) return std::nullopt;
    window_count_ = 0;
    const double run_deviation = get_deviation(std::exchange(run_start_, point), point);
    if (!continues_run || std::abs(run_deviation) <= kMaxDeviation) return std::nullopt;
    return kSampleRate * (1 + run_deviation);
  }

 private:
  struct Point {
    Time time;
    int64_t sample_index = 0;
  };

  static constexpr Duration kWindowDuration = 1s;
  static constexpr int kRunWindowCount = 10;
  /// Allows for the error of the device's system clock, against which the rate is measured.
  static constexpr double kMaxDeviation = song_clock::kMaxRateDeviation + 200e-6;

  static double get_deviation(const Point& start, const Point& end) {
    return static_cast<double>(end.sample_index - start.sample_index) /
               audio::to_samples(end.time - start.time) -
           1;
  }

  std::optional<Point> window_start_;
  Point run_start_;
  int window_count_ = 0;
};

}  // namespace cuckoo::client
