#pragma once

#include <array>

#include "audio/song_clock/delay_estimator.h"
#include "base/frame.h"

namespace cuckoo::song_clock {

/// Chooses one room's deadline: the time from the end of a tick to its mix. Fixed size, trivially
/// copyable and allocation-free.
class DeadlineController {
 public:
  DeadlineController() : DeadlineController({}, Preset::kBalanced) {}
  DeadlineController(const DeadlineOptions& options, Preset preset);

  /// Records the first copy to arrive of a live frame, whether in time or late. That copy may be a
  /// loss repair, but not a frame resent for the take. `lateness` is its arrival room time minus
  /// the end of its tick, and `lead` is the singer's AudioReport::lead.
  void record_arrival(size_t seat_index, Duration lateness, Duration lead);
  void reset_seat(size_t seat_index);

  /// Call once per mixed tick. Returns the deadline of the next tick, which may be negative, and
  /// differs from the previous one by a fraction of a frame.
  Duration advance_tick();
  /// Continues from another mixer's deadline.
  void set_deadline(Duration deadline);
  [[nodiscard]] Duration get_deadline() const { return deadline_; }

  /// The lead at which the seat's frames just meet a deadline of zero. Zero while unknown.
  [[nodiscard]] Duration get_suggested_lead(size_t seat_index) const;

  /// These load what record_arrival() uses. The second reads what the first loads.
  void prefetch_seat(size_t seat_index) const {
    prefetch_range(this, &seats_);
    prefetch_object(seats_[seat_index], 64);
  }
  void prefetch_window(size_t seat_index) const { seats_[seat_index].uplink.prefetch_window(); }
  /// Loads what the next advance_tick() uses of a seat. Reads what prefetch_seat() loads.
  void prefetch_update(size_t seat_index) const {
    if ((tick_count_ + 1) % kUpdateIntervalTicks == 0) prefetch_window(seat_index);
  }

 private:
  static constexpr uint32_t kUpdateIntervalTicks = 10;

  /// The fields before the estimator's arrays share one cache line.
  struct alignas(64) Seat {
    Duration lead{};
    uint32_t last_arrival_tick_count = 0;
    DelayEstimator uplink;
  };

  [[nodiscard]] bool is_active(const Seat& seat) const;
  void update_target();
  [[nodiscard]] std::optional<Duration> choose_by_pooled_cost() const;
  [[nodiscard]] std::optional<Duration> choose_by_slowest_seat() const;

  DelayPolicy policy_;
  Duration deadline_{};
  Duration target_{};
  uint32_t tick_count_ = 0;
  bool is_update_due_ = false;
  bool is_inherited_ = false;
  /// The deadline does not shrink during this many further ticks.
  int hold_tick_count_ = 0;
  std::array<Seat, kMaxSeats> seats_{};
};

}  // namespace cuckoo::song_clock
