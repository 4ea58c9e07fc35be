#pragma once

#include <algorithm>

#include "base/time.h"

namespace cuckoo::mixer {

/// Counts how often in a row this mixer has taken one room and soon lost it against its will. Such
/// a move did not help, so the mixer needs longer evidence for the next one.
class TenureHistory {
 public:
  /// A longer tenure is a success, and a failed one counts for twice this long.
  static constexpr Duration kMinUsefulTenure = 30s;

  void record_takeover(Time now) { takeover_time_ = now; }
  /// `is_voluntary` is true for a drain or a move that balances load.
  void record_loss(Time now, bool is_voluntary) {
    if (is_voluntary) return;
    failure_count_ = takeover_time_ > now - kMinUsefulTenure ? get_failure_count(now) + 1 : 0;
    loss_time_ = now;
  }

  [[nodiscard]] int get_failure_count(Time now) const {
    return loss_time_ > now - 2 * kMinUsefulTenure ? failure_count_ : 0;
  }

 private:
  Time takeover_time_ = Time::min();
  Time loss_time_ = Time::min();
  int failure_count_ = 0;
};

}  // namespace cuckoo::mixer
