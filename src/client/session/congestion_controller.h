#pragma once

#include <array>
#include <optional>

#include "base/time.h"

namespace cuckoo::session {

/// Finds the rate that one direction of a client's link carries, from its queueing delay and the
/// bytes that it delivers. Rates are bytes per second, with IP headers. There is no limit until a
/// queue stands. See journal/congestion-control.md.
class CongestionController {
 public:
  /// Without repairs, the stream needs `single_copy_rate` at the full bitrate and `min_stream_rate`
  /// at the lowest.
  CongestionController(double single_copy_rate, double min_stream_rate)
      : single_copy_rate_(single_copy_rate), min_stream_rate_(min_stream_rate) {}

  /// `lost_byte_count` is negative if it corrects an earlier one.
  void record_delivery(size_t byte_count, int lost_byte_count) {
    delivered_bytes_ += static_cast<int64_t>(byte_count);
    lost_bytes_ += lost_byte_count;
  }
  /// With the queues of both directions.
  void record_round_trip(Duration round_trip) { round_trip_ = round_trip; }
  /// One packet's times, as readings of the sender's and of the receiver's clock.
  void record_transit(Time now, Duration send_time, Duration arrival_time);

  [[nodiscard]] std::optional<double> get_rate_limit() const { return rate_; }
  /// True if the queue is so long that frames are useless, and drains fast enough only if some are
  /// left out.
  [[nodiscard]] bool requires_skipping() const {
    return rate_ && *rate_ < drained_rate_ && *rate_ < min_stream_rate_;
  }
  /// The newest packet's delay above that of an empty queue, less twice the jitter.
  [[nodiscard]] Duration get_newest_queue_delay() const {
    return base_delay_ ? *last_delay_ - *base_delay_ - 2 * jitter_ : Duration();
  }
  /// True while packets keep arriving late, from behind a queue or over a longer route.
  [[nodiscard]] bool is_delayed(Time now) const;
  /// True if that delay is certainly a queue.
  [[nodiscard]] bool is_congested(Time now) const;

 private:
  /// At least 100 ms of packets.
  struct Interval {
    Time end;
    /// Of the last packet, on the receiver's clock.
    Duration arrival_time{};
    Duration min_delay = Duration::max();
    /// Since the start.
    int64_t delivered_bytes = 0;
    int64_t lost_bytes = 0;
  };

  void evaluate_interval(Time now);
  void detect_full_queue(Time now);
  void respond_to_standing_queue(Time now);
  /// True if the delay has moved in the direction of `sign` in each of the last `step_count` steps.
  [[nodiscard]] bool has_trend(int sign, size_t step_count) const;
  [[nodiscard]] bool has_steady_loss() const;
  [[nodiscard]] bool has_long_queue() const;
  void accept_longer_route(Time now);
  /// Stays at one copy or above, unless the link `is_proven_slow` or lately was.
  void back_off(Time now, double rate, bool is_proven_slow);
  void increase_rate(Time now);

  const double single_copy_rate_;
  const double min_stream_rate_;
  int64_t delivered_bytes_ = 0;
  int64_t lost_bytes_ = 0;
  Duration round_trip_{};
  Time last_transit_time_;
  std::optional<Duration> last_delay_;
  /// The mean difference between consecutive delays.
  Duration jitter_{};
  Duration min_delay_ = Duration::max();
  int sample_count_ = 0;
  /// Newest first.
  std::array<Interval, 4> intervals_{};
  /// The delay with an empty queue.
  std::optional<Duration> base_delay_;

  std::optional<double> rate_;
  /// Replaces `rate_` once the queue has drained.
  double drained_rate_ = 0;
  /// Consecutive intervals with a queue, and the backoffs during them.
  size_t standing_count_ = 0;
  int backoff_count_ = 0;
  /// The queue began without a limit, and has not been proven to be one.
  bool is_limit_tentative_ = false;
  /// A queue that grows very slowly looks like a series of longer routes.
  int recent_route_change_count_ = 0;
  Time last_route_change_time_;
  /// The last interval without steady loss. Set only while the base delay may include a queue.
  std::optional<Interval> loss_start_;
  /// Until then the link is known not to carry one copy.
  Time proven_slow_end_ = Time::min();
  /// Packets that arrive before this time were sent before the last backoff.
  Time backoff_effect_time_ = Time::min();
  Time fast_increase_time_;
};

}  // namespace cuckoo::session
