#include "client/session/congestion_controller.h"

#include <algorithm>

namespace cuckoo::session {
namespace {

constexpr Duration kIntervalLength = 100ms;
/// Exceeds any clock's drift.
constexpr Duration kBaseGrowthPerInterval = 200us;
constexpr Duration kMaxJitterSample = 40ms;
/// Besides twice the jitter, the delay that counts as a queue, without and with a rate limit.
constexpr Duration kFirstQueueThreshold = 40ms;
constexpr Duration kQueueThreshold = 3ms;
/// The time for this many bytes at the limit is added, so that the fastest sender yields first.
constexpr double kQueueThresholdBytes = 160;
/// Frames behind a longer queue miss the mix, so draining it comes before the bitrate.
constexpr Duration kLongQueueDelay = 200ms;
/// Besides half the jitter, the change over three intervals within which a delay is constant.
constexpr Duration kConstantDelayTolerance = 10ms;
/// From a backoff to the first smaller packet, with a margin.
constexpr Duration kBackoffLatency = 100ms;

constexpr double kBackoffFactor = 0.85;
constexpr double kDrainFactor = 0.5;
/// A measured rate can be this far below the true one, because it counts few packets.
constexpr double kMeasurementTolerance = 0.9;
constexpr double kMinRate = 32'000.0 / 8;
constexpr double kUnlimitedRate = 500'000.0 / 8;
/// Per interval. The additive increase makes competing singers converge on equal shares.
constexpr double kAdditiveIncrease = 30;
constexpr double kFastIncreaseFactor = 1.01;
constexpr Duration kAdditivePeriod = 10s;

}  // namespace

void CongestionController::record_transit(Time now, Duration send_time, Duration arrival_time) {
  const Duration delay = arrival_time - send_time;
  if (!last_delay_) intervals_.front().end = now;
  const Duration step = std::chrono::abs(delay - last_delay_.value_or(delay));
  last_delay_ = delay;
  last_transit_time_ = now;
  jitter_ += (std::min(step, kMaxJitterSample) - jitter_) / 64;
  min_delay_ = std::min(min_delay_, delay);
  if (++sample_count_ < 2 || now - intervals_.front().end < kIntervalLength) return;
  std::shift_right(intervals_.begin(), intervals_.end(), 1);
  intervals_.front() = {now, arrival_time, min_delay_, delivered_bytes_};
  min_delay_ = Duration::max();
  sample_count_ = 0;
  evaluate_interval(now);
}

void CongestionController::evaluate_interval(Time now) {
  const Duration delay = intervals_.front().min_delay;
  base_delay_ = std::min(delay, base_delay_.value_or(delay) + kBaseGrowthPerInterval);
  const Duration queue_delay = delay - *base_delay_;
  const Duration threshold =
      rate_ ? kQueueThreshold + from_seconds(kQueueThresholdBytes / std::max(*rate_, drained_rate_))
            : kFirstQueueThreshold;
  if (queue_delay <= threshold + 2 * jitter_) {
    standing_count_ = 0;
    backoff_count_ = 0;
    return increase_rate(now);
  }
  if (++standing_count_ == 1) unlimited_delivery_rate_.reset();
  if (standing_count_ == 1 && rate_ && now >= backoff_effect_time_) {
    // The increase has just passed the capacity.
    back_off(now, kBackoffFactor * *rate_);
  } else if (standing_count_ >= intervals_.size() &&
             intervals_.back().end >= backoff_effect_time_) {
    respond_to_standing_queue(now, queue_delay);
  }
}

// While a queue stands the link is busy, so what it delivers is this client's share of it.
void CongestionController::respond_to_standing_queue(Time now, Duration queue_delay) {
  const Interval& first = intervals_.back();
  const Interval& last = intervals_.front();
  const Duration span = std::max(last.arrival_time - first.arrival_time, kIntervalLength);
  const double delivered_rate =
      static_cast<double>(last.delivered_bytes - first.delivered_bytes) / to_seconds(span);
  const Duration growth = last.min_delay - first.min_delay;
  const Duration tolerance = kConstantDelayTolerance + jitter_ / 2;
  const bool is_long = queue_delay > kLongQueueDelay;
  const bool is_draining = growth < -tolerance;
  if (is_draining && backoff_count_ > 0 && (!is_long || *rate_ < drained_rate_)) return;
  const bool is_constant = !is_draining && growth <= tolerance;
  if (is_constant && backoff_count_ >= (unlimited_delivery_rate_ && !is_long ? 1 : 2) &&
      kMeasurementTolerance * delivered_rate <= std::max(*rate_, min_stream_rate_)) {
    // Sending less changed nothing: the route is longer, or other traffic keeps the queue.
    base_delay_ = last.min_delay;
    standing_count_ = 0;
    backoff_count_ = 0;
    if (unlimited_delivery_rate_) {
      rate_ = drained_rate_ = std::max(*unlimited_delivery_rate_, *rate_);
      fast_increase_time_ = now;
    }
    return;
  }
  if (!rate_) unlimited_delivery_rate_ = delivered_rate;
  double rate = kBackoffFactor * delivered_rate;
  if (backoff_count_ == 0 && growth <= tolerance &&
      delivered_rate >= kMeasurementTolerance * single_copy_rate_)
    rate = std::max(rate, single_copy_rate_);
  back_off(now, rate);
  if (is_long) rate_ = std::max(kDrainFactor * delivered_rate, kMinRate);
}

void CongestionController::back_off(Time now, double rate) {
  rate_ = drained_rate_ = std::max(rate, kMinRate);
  ++backoff_count_;
  backoff_effect_time_ = now + round_trip_ + kBackoffLatency;
  fast_increase_time_ = now + kAdditivePeriod;
}

void CongestionController::increase_rate(Time now) {
  if (!rate_) return;
  const double rate = std::max(*rate_, drained_rate_);
  rate_ = now < fast_increase_time_ ? rate + kAdditiveIncrease : rate * kFastIncreaseFactor;
  if (*rate_ > kUnlimitedRate) rate_.reset();
}

}  // namespace cuckoo::session
