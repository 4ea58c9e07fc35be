#pragma once

#include <string>
#include <unordered_map>
#include <utility>

#include "base/token_bucket.h"

namespace cuckoo::coordinator {

/// One token bucket per key. Buckets that have refilled are dropped, so memory follows the number
/// of recently used keys.
class RateLimiter {
 public:
  RateLimiter(double tokens_per_second, double burst)
      : full_bucket_(tokens_per_second, burst),
        refill_duration_(from_seconds(burst / tokens_per_second)) {}

  bool try_consume(Time now, const std::string& key) {
    if (now >= rotation_time_) {
      older_buckets_ = std::exchange(buckets_, {});
      rotation_time_ = now + refill_duration_;
    }
    buckets_.insert(older_buckets_.extract(key));
    return buckets_.try_emplace(key, full_bucket_).first->second.try_consume(now);
  }

 private:
  TokenBucket full_bucket_;
  Duration refill_duration_;
  Time rotation_time_ = Time::min();
  std::unordered_map<std::string, TokenBucket> buckets_;
  std::unordered_map<std::string, TokenBucket> older_buckets_;
};

}  // namespace cuckoo::coordinator
