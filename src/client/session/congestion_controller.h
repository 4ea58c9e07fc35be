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

  void record_delivery(size_t byte_count) { delivered_bytes_ += byte_count; }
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
  /// True while packets keep arriving from behind a standing queue.
  [[nodiscard]] bool is_congested(Time now) const {
    return standing_count_ >= 2 && now - last_transit_time_ < kMaxCongestedSilence;
  }

 private:
  /// A longer silence is a failure of the path or the mixer, whatever preceded it.
  static constexpr Duration kMaxCongestedSilence = 500ms;

  /// At least 100 ms of packets.
  struct Interval {
    Time end;
    /// Of the last packet, on the receiver's clock.
    Duration arrival_time{};
    Duration min_delay = Duration::max();
    /// Since the start.
    uint64_t delivered_bytes = 0;
  };

  void evaluate_interval(Time now);
  void respond_to_standing_queue(Time now, Duration queue_delay);
  void back_off(Time now, double rate);
  void increase_rate(Time now);

  const double single_copy_rate_;
  const double min_stream_rate_;
  uint64_t delivered_bytes_ = 0;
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
  /// If the queue began while there was no limit: what was delivered before the first backoff.
  std::optional<double> unlimited_delivery_rate_;
  /// Packets that arrive before this time were sent before the last backoff.
  Time backoff_effect_time_ = Time::min();
  Time fast_increase_time_;
};

}  // namespace cuckoo::session
