#pragma once

#include <algorithm>

#include "base/time.h"

namespace cuckoo {

/// Limits a rate to `tokens_per_second`, allowing `burst` at once. Starts full.
class TokenBucket {
 public:
  TokenBucket(double tokens_per_second, double burst)
      : token_interval_(from_seconds(1 / tokens_per_second)),
        burst_duration_(from_seconds(burst / tokens_per_second)) {}

  bool try_consume(Time now, int64_t token_count = 1) {
    const Time full_at = std::max(full_at_, now) + token_interval_ * token_count;
    if (full_at - now > burst_duration_) return false;
    full_at_ = full_at;
    return true;
  }

 private:
  Duration token_interval_;
  Duration burst_duration_;
  Time full_at_ = Time::min();
};

}  // namespace cuckoo
