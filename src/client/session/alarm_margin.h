#pragma once

#include <algorithm>

#include "base/time.h"

namespace cuckoo::session {

/// Lengthens a timeout on a link whose jitter and loss keep raising false alarms, each of which
/// sends frames to the standbys.
class AlarmMargin {
 public:
  /// Each false alarm adds `step`, so the margin settles at one of them per `decay_interval`.
  AlarmMargin(Duration step, Duration decay_interval)
      : step_(step), decay_interval_(decay_interval) {}

  void reset() { level_ = {}; }

  /// For an alarm that the same primary ended after `duration`.
  void record_false_alarm(Time now, Duration duration) {
    // No margin would have prevented it.
    if (duration > kMaxMargin) return;
    level_ = std::min(get_level(now) + step_, kIgnoredAlarmCount * step_ + kMaxMargin);
    level_time_ = now;
  }

  /// The margin without the limit that the round trip sets.
  [[nodiscard]] Duration get_unlimited_margin(Time now) const {
    return std::max(get_level(now) - kIgnoredAlarmCount * step_, Duration());
  }

  [[nodiscard]] Duration get_margin(Time now, Duration round_trip) const {
    return limit_margin(get_unlimited_margin(now), round_trip);
  }

  /// The part of `margin` for which the limit on a failover's gap leaves time.
  static Duration limit_margin(Duration margin, Duration round_trip) {
    return std::max(std::min(margin, kMaxRoundTrip - round_trip), Duration());
  }

 private:
  static constexpr int kIgnoredAlarmCount = 3;
  static constexpr Duration kMaxMargin = 70ms;
  /// A failover's gap must stay within that of this round trip without a margin.
  static constexpr Duration kMaxRoundTrip = 180ms;

  [[nodiscard]] Duration get_level(Time now) const {
    return std::max(level_ - (now - level_time_) / (decay_interval_ / step_), Duration());
  }

  Duration step_;
  Duration decay_interval_;
  Duration level_{};
  Time level_time_;
};

}  // namespace cuckoo::session
