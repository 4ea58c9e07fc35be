#pragma once

#include "common/time.h"

namespace cuckoo::mixer {

/// For how long etcd, or a room's stores, have been reachable or unreachable.
class Reachability {
 public:
  explicit Reachability(Duration recovery_report_delay)
      : recovery_report_delay_(recovery_report_delay) {}

  void record_observation(bool is_reachable, Duration elapsed) {
    duration_ = is_reachable == is_reachable_ ? duration_ + elapsed : Duration();
    is_reachable_ = is_reachable;
  }

  [[nodiscard]] bool is_reachable() const { return is_reachable_; }
  /// Whether the dependency counts towards the health that the mixer reports.
  [[nodiscard]] bool is_usable(bool as_primary) const {
    return as_primary ? is_reachable_ || duration_ < kLossReportDelay
                      : is_reachable_ && duration_ >= recovery_report_delay_;
  }

 private:
  /// A primary reports a lost dependency late, and a standby a regained one later still, so that an
  /// outage which hits both moves no room.
  static constexpr Duration kLossReportDelay = 250ms;
  const Duration recovery_report_delay_;

  bool is_reachable_ = true;
  Duration duration_ = recovery_report_delay_;
};

}  // namespace cuckoo::mixer
