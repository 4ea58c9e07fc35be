#pragma once

#include <array>
#include <optional>

#include "base/time.h"

namespace cuckoo::mixer {

/// Derives a mix thread's seat limit from the time that its seats take. The calibration at
/// start-up sees neither the network device nor the host's other tenants, which can double that
/// time (journal/seat-price.md).
class SeatCostMeter {
 public:
  struct Sample {
    Time time;
    /// How long the mix thread has not slept, since its start.
    Duration busy_time{};
    /// The seats for which the thread mixes at `time`.
    int used_seat_count = 0;
  };

  SeatCostMeter(int calibrated_seat_limit, double core_share);

  /// Call about once a second.
  void add_sample(const Sample& sample);
  /// The median of the latest estimates, and at most `calibrated_seat_limit`.
  [[nodiscard]] int get_seat_limit() const;

 private:
  [[nodiscard]] int estimate_seat_limit(const Sample& first, const Sample& last) const;

  int calibrated_seat_limit_;
  double core_share_;
  std::optional<Sample> last_sample_;
  /// Of the latest intervals, newest first.
  std::array<int, 3> estimates_;
};

}  // namespace cuckoo::mixer
