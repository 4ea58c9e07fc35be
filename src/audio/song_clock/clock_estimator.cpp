#include "audio/song_clock/clock_estimator.h"

#include <algorithm>

namespace cuckoo::song_clock {
namespace {

constexpr Duration kBucketDuration = 1s;
constexpr int64_t kSettlingSampleCount = 5;
/// Follows two clocks that are each 100 ppm off, in opposite directions.
constexpr int64_t kMaxOffsetSlewPpm = 250;
/// Exceeds the drift within the window and the error of a standby's copy of the room clock.
constexpr Duration kStepThreshold = 5ms;

OffsetBounds intersect_bounds(OffsetBounds first, OffsetBounds second) {
  return {std::max(first.lower, second.lower), std::min(first.upper, second.upper)};
}

}  // namespace

void ClockEstimator::record_sample(Time now, OffsetBounds sample) {
  if (now - bucket_start_ >= kBucketDuration) {
    std::shift_right(buckets_.begin(), buckets_.end(), 1);
    buckets_[0] = {};
    bucket_start_ = now;
  }
  buckets_[0] = intersect_bounds(buckets_[0], sample);
  OffsetBounds bounds = get_window_bounds();
  if (bounds.lower - bounds.upper > kStepThreshold) {
    buckets_.fill({});
    buckets_[0] = bounds = sample;
    sample_count_ = 0;
  }

  const Duration midpoint = bounds.lower + (bounds.upper - bounds.lower) / 2;
  const bool is_contradicted =
      offset_ < bounds.lower - kStepThreshold || offset_ > bounds.upper + kStepThreshold;
  if (sample_count_++ < kSettlingSampleCount || is_contradicted) {
    offset_ = midpoint;
  } else {
    const Duration max_slew = (now - last_sample_time_) / 1'000'000 * kMaxOffsetSlewPpm;
    offset_ += std::clamp(midpoint - offset_, -max_slew, max_slew);
  }
  last_sample_time_ = now;
}

OffsetBounds ClockEstimator::get_window_bounds() const {
  OffsetBounds bounds;
  for (const OffsetBounds& bucket : buckets_) bounds = intersect_bounds(bounds, bucket);
  return bounds;
}

}  // namespace cuckoo::song_clock
