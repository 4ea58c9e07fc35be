#pragma once

#include <algorithm>

#include "client/session/session.h"

namespace cuckoo::session {

/// Estimates the round trip to the primary and the room clock, to within the link's jitter. The
/// audio path keeps its own, finer estimate.
class LinkClock {
 public:
  void record_sample(const ClockSample& sample) {
    const Duration round_trip =
        std::max(Duration(), sample.reply_received - sample.request_sent - sample.hold_time);
    // Follows a shorter path at once and a longer one slowly, so that a stall barely moves it.
    round_trip_ = last_sample_ ? std::min<Duration>(round_trip, round_trip_ + 200us) : round_trip;
    mean_round_trip_ += (round_trip - mean_round_trip_) / (last_sample_ ? 50 : 1);
    last_sample_ = sample;
  }

  [[nodiscard]] bool has_sample() const { return last_sample_.has_value(); }
  [[nodiscard]] Duration get_round_trip() const { return round_trip_; }
  [[nodiscard]] Duration get_mean_round_trip() const { return mean_round_trip_; }
  [[nodiscard]] std::optional<RoomTime> estimate_room_time(Time now) const {
    if (!last_sample_) return std::nullopt;
    return last_sample_->room_time + round_trip_ / 2 + (now - last_sample_->reply_received);
  }

 private:
  std::optional<ClockSample> last_sample_;
  Duration round_trip_{};
  Duration mean_round_trip_{};
};

}  // namespace cuckoo::session
