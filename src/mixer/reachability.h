#pragma once

#include "common/time.h"

namespace cuckoo::mixer {

/// For how long etcd, or a room's stores, have been reachable or unreachable.
class Reachability {
 public:
  void record_observation(bool is_reachable, Duration elapsed) {
    duration_ = is_reachable == is_reachable_ ? duration_ + elapsed : Duration();
    is_reachable_ = is_reachable;
  }

  [[nodiscard]] bool is_reachable() const { return is_reachable_; }
  /// Whether the dependency counts towards the health that the mixer reports.
  [[nodiscard]] bool is_usable(bool as_primary) const {
    return as_primary ? is_reachable_ || duration_ < kLossReportDelay
                      : is_reachable_ && duration_ >= kRecoveryReportDelay;
  }

 private:
  /// A primary reports a lost dependency late, and a standby a regained one later still, so that an
  /// outage which hits both moves no room.
  static constexpr Duration kLossReportDelay = 250ms;
  static constexpr Duration kRecoveryReportDelay = 3s;

  bool is_reachable_ = true;
  Duration duration_ = kRecoveryReportDelay;
};

}  // namespace cuckoo::mixer
