#pragma once

#include "base/time.h"

namespace cuckoo::mixer {

/// Remembers whether one of a room's recent maintenance rounds, run or skipped, was late. The calls
/// of a control thread that is short of CPU time out, whatever the state of their servers.
class StallRecord {
 public:
  /// `interval` is the planned time since the previous round.
  void record_round(Duration interval, Duration lateness) {
    time_since_stall_ = lateness > kStallThreshold ? Duration() : time_since_stall_ + interval;
  }

  [[nodiscard]] bool has_recent_stall() const { return time_since_stall_ < kRecoveryTime; }

 private:
  static constexpr Duration kStallThreshold = 100ms;
  static constexpr Duration kRecoveryTime = 1s;

  Duration time_since_stall_ = 1h;
};

}  // namespace cuckoo::mixer
