#include "client/session/congestion_controller.h"

#include <algorithm>
#include <utility>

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
/// The mixer does not wait for queued frames, so all are concealed between its slack and this sum.
constexpr double kQueueThresholdBytes = 80;
/// Frames behind a longer queue miss the mix, so draining it comes before the bitrate.
constexpr Duration kLongQueueDelay = 200ms;
/// Besides half the jitter, the change over three intervals within which a delay is constant.
constexpr Duration kConstantDelayTolerance = 10ms;
/// From a backoff to the first smaller packet, with a margin.
constexpr Duration kBackoffLatency = 100ms;

/// Besides a quarter of the jitter, the least change per interval that makes a trend.
constexpr Duration kMinTrendStep = 3ms;
/// A longer silence is a failure of the path or the mixer, whatever preceded it.
constexpr Duration kMaxSilence = 120ms;
constexpr Duration kMaxSilenceBehindLongQueue = 500ms;
/// Three intervals that take longer include an outage.
constexpr Duration kMaxMeasurementSpan = 800ms;
constexpr Duration kProvenSlowPeriod = 15s;
constexpr Duration kRouteChangeMemory = 10s;
constexpr int kMaxRecentRouteChanges = 3;
/// A stream to a standby ignores the limit, so the delivered rate may never fall to it.
constexpr int kMaxIgnoredBackoffs = 6;
/// Random loss seldom hits every interval for this long.
constexpr Duration kMinOverflowDuration = 2s;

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
  intervals_.front() = {now, arrival_time, min_delay_, delivered_bytes_, lost_bytes_};
  min_delay_ = Duration::max();
  sample_count_ = 0;
  evaluate_interval(now);
}

void CongestionController::evaluate_interval(Time now) {
  const Duration delay = intervals_.front().min_delay;
  // A queue that stands for seconds must not become part of the base.
  const Duration base_growth = standing_count_ == 0 ? kBaseGrowthPerInterval : Duration();
  base_delay_ = std::min(delay, base_delay_.value_or(delay) + base_growth);
  const Duration queue_delay = delay - *base_delay_;
  const Duration threshold =
      rate_ ? kQueueThreshold + from_seconds(kQueueThresholdBytes / std::max(*rate_, drained_rate_))
            : kFirstQueueThreshold;
  if (queue_delay <= threshold + 2 * jitter_) {
    standing_count_ = 0;
    backoff_count_ = 0;
    increase_rate(now);
    return detect_full_queue(now);
  }
  if (loss_start_) loss_start_ = intervals_.front();
  if (++standing_count_ == 1) is_limit_tentative_ = !rate_;
  if (standing_count_ == 1 && rate_ && now >= backoff_effect_time_) {
    // The increase has just passed the capacity.
    back_off(now, kBackoffFactor * *rate_, false);
  } else if (standing_count_ >= intervals_.size() &&
             intervals_.back().end >= backoff_effect_time_) {
    respond_to_standing_queue(now);
  }
}

// A full queue that was accepted as a longer route adds no delay. Only its overflow shows it.
void CongestionController::detect_full_queue(Time now) {
  if (!loss_start_) return;
  const Interval& last = intervals_.front();
  if (!has_steady_loss() ||
      last.arrival_time - intervals_.back().arrival_time > kMaxMeasurementSpan)
    loss_start_ = last;
  const Duration span = last.arrival_time - loss_start_->arrival_time;
  if (span < kMinOverflowDuration) return;
  const auto byte_count = static_cast<double>(last.delivered_bytes - loss_start_->delivered_bytes);
  // One backoff drains such a queue. Further ones would only reduce a link with random loss.
  loss_start_.reset();
  back_off(now, kBackoffFactor * byte_count / to_seconds(span), true);
}

bool CongestionController::has_trend(int sign, size_t step_count) const {
  for (size_t index = 0; index < step_count; ++index) {
    const Duration step = intervals_[index].min_delay - intervals_[index + 1].min_delay;
    if (sign * step <= kMinTrendStep + jitter_ / 4) return false;
  }
  return true;
}

bool CongestionController::has_steady_loss() const {
  return std::ranges::adjacent_find(intervals_, [](const Interval& newer, const Interval& older) {
           return 10 * (newer.lost_bytes - older.lost_bytes) <=
                  newer.delivered_bytes - older.delivered_bytes;
         }) == intervals_.end();
}

bool CongestionController::has_long_queue() const {
  return standing_count_ > 0 && intervals_.front().min_delay - *base_delay_ > kLongQueueDelay;
}

bool CongestionController::is_delayed(Time now) const {
  return standing_count_ >= 2 &&
         now - last_transit_time_ < (has_long_queue() ? kMaxSilenceBehindLongQueue : kMaxSilence);
}

bool CongestionController::is_congested(Time now) const {
  return is_delayed(now) && (has_long_queue() || now < proven_slow_end_ || has_trend(1, 2));
}

// While a queue stands the link is busy, so what it delivers is this client's share of it.
void CongestionController::respond_to_standing_queue(Time now) {
  const Interval& first = intervals_.back();
  const Interval& last = intervals_.front();
  const Duration span = std::max(last.arrival_time - first.arrival_time, kIntervalLength);
  const bool is_long = has_long_queue();
  if (span > kMaxMeasurementSpan && !is_long) return;
  const double delivered_rate =
      static_cast<double>(last.delivered_bytes - first.delivered_bytes) / to_seconds(span);
  const Duration growth = last.min_delay - first.min_delay;
  const Duration tolerance = kConstantDelayTolerance + jitter_ / 2;
  if (growth < -tolerance && backoff_count_ > 0 && (!is_long || *rate_ < drained_rate_)) {
    // A rate that was overestimated when the queue was full would fill it again.
    if (is_long && delivered_rate < kMeasurementTolerance * drained_rate_)
      drained_rate_ = std::max(kBackoffFactor * drained_rate_, *rate_);
    return;
  }
  // A longer route is one step of the delay, and loses nothing.
  const size_t step_count = intervals_.size() - 1;
  // At this delay, the link has just carried more than one copy without steady loss.
  const bool is_loss_random = is_limit_tentative_ && rate_ > single_copy_rate_;
  const bool is_proven = has_trend(1, step_count) || (is_long && has_trend(-1, step_count)) ||
                         (has_steady_loss() && !is_loss_random);
  const bool is_creeping = recent_route_change_count_ >= kMaxRecentRouteChanges &&
                           now - last_route_change_time_ < kRouteChangeMemory;
  if (!is_proven && std::chrono::abs(growth) <= tolerance &&
      backoff_count_ >= (is_limit_tentative_ ? 1 : 2) &&
      (kMeasurementTolerance * delivered_rate <= std::max(*rate_, min_stream_rate_) ||
       backoff_count_ >= kMaxIgnoredBackoffs))
    return accept_longer_route(now);
  is_limit_tentative_ = is_limit_tentative_ && !is_proven && !is_creeping;
  back_off(now, kBackoffFactor * delivered_rate, is_proven || is_creeping);
  if (is_long && (is_proven || now < proven_slow_end_)) {
    // A link that carries one copy drains without a lower bitrate.
    const bool keeps_bitrate = *rate_ >= single_copy_rate_;
    rate_ = std::max(kDrainFactor * delivered_rate, keeps_bitrate ? single_copy_rate_ : kMinRate);
  }
}

// Sending less changed nothing: the route is longer, or other traffic keeps the queue.
void CongestionController::accept_longer_route(Time now) {
  if (now - std::exchange(last_route_change_time_, now) > kRouteChangeMemory)
    recent_route_change_count_ = 0;
  ++recent_route_change_count_;
  loss_start_ = intervals_.front();
  base_delay_ = intervals_.front().min_delay;
  standing_count_ = 0;
  backoff_count_ = 0;
  if (is_limit_tentative_) rate_.reset();
}

void CongestionController::back_off(Time now, double rate, bool is_proven_slow) {
  const bool may_reduce = is_proven_slow || now < proven_slow_end_;
  rate_ = drained_rate_ = std::max(rate, may_reduce ? kMinRate : single_copy_rate_);
  if (*rate_ < single_copy_rate_) proven_slow_end_ = now + kProvenSlowPeriod;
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
