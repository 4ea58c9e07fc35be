#pragma once

#include <algorithm>
#include <cmath>

#include "base/time.h"

namespace cuckoo::coordinator {

/// Limits the rate of new rooms after a backlog of requests. A creation is cheap, but is followed
/// by about 15 joins and commands. Without a limit, the rooms that are admitted before those queue
/// cause the next backlog (journal/control-plane-overload.md).
class NewRoomThrottle {
 public:
  /// In rooms a second. The upper one is most of what one coordinator can serve.
  static constexpr double kMinRate = 20;
  static constexpr double kMaxRateAfterBacklog = 60;
  static constexpr Duration kRateDoublingTime = 4s;

  /// Reduces the rate, once for each backlog.
  void record_backlog(Time now) {
    if (backlog_time_ < now - kMaxGapInBacklog)
      base_rate_ = std::clamp(kRateReduction * get_rate(now), kMinRate, kMaxRateAfterBacklog);
    backlog_time_ = now;
  }

  bool try_admit(Time now) {
    if (backlog_time_ < now - kThrottleDuration) return true;
    const Time next_time =
        std::max(next_time_, now - kBurstDuration) + from_seconds(1 / get_rate(now));
    if (next_time > now) return false;
    next_time_ = next_time;
    return true;
  }

 private:
  static constexpr double kRateReduction = 0.7;
  static constexpr Duration kMaxGapInBacklog = 250ms;
  static constexpr Duration kBurstDuration = 250ms;
  static constexpr Duration kThrottleDuration = 8s;

  [[nodiscard]] double get_rate(Time now) const {
    if (backlog_time_ < now - kThrottleDuration) return INFINITY;
    return base_rate_ * std::exp2(to_seconds(now - backlog_time_) / to_seconds(kRateDoublingTime));
  }

  double base_rate_ = 0;
  Time backlog_time_ = Time::min();
  Time next_time_ = Time::min();
};

}  // namespace cuckoo::coordinator
