#pragma once

#include "audio/song_clock/deadline_controller.h"
#include "mixer/realtime/announced_state.h"
#include "mixer/realtime/seat_table.h"

namespace cuckoo::mixer {

/// Which tick one room mixes next, and at what room time: at its deadline, or earlier once all its
/// frames have arrived.
class TickSchedule {
 public:
  /// The references must outlive it.
  TickSchedule(const AnnouncedState& announced, const SeatTable& table,
               song_clock::DeadlineController& deadline_controller)
      : announced_(announced),
        table_(table),
        deadline_controller_(deadline_controller),
        deadline_(deadline_controller.get_deadline()) {}

  [[nodiscard]] bool is_mixing() const { return is_mixing_; }
  [[nodiscard]] Tick get_next_tick() const { return next_tick_; }
  /// From the end of the next tick to its mix.
  [[nodiscard]] Duration get_deadline() const { return deadline_; }
  [[nodiscard]] RoomTime get_deadline_time() const { return get_tick_end(next_tick_) + deadline_; }
  /// The deadline, less `earliness` if the tick is complete.
  [[nodiscard]] RoomTime get_mix_time(Duration earliness) const {
    return get_deadline_time() - (awaited_seats_.empty() ? earliness : Duration());
  }
  [[nodiscard]] Duration get_suggested_lead(size_t seat_index) const {
    return deadline_controller_.get_suggested_lead(seat_index);
  }

  /// Continues from the primary's `deadline`, unless this mixer is mixing.
  void inherit_deadline(Duration deadline);
  void start_mixing(RoomTime now);
  void stop_mixing() { is_mixing_ = false; }

  void advance_tick();
  void skip_ticks(Tick tick_count);
  /// Ends a tick without members. A room that has long had none skips most of its ticks.
  void finish_empty_tick();
  /// Undoes that skip, when a member is heard.
  void resume_ticks(RoomTime now) {
    if (std::exchange(empty_tick_count_, 0) < kEmptyTicksBeforeIdle) return;
    next_tick_ = get_tick_at(now - deadline_);
    find_awaited_seats();
  }

  void record_frame(size_t seat_index, Tick tick) {
    if (tick == next_tick_) awaited_seats_.erase(seat_index);
  }
  /// As DeadlineController::record_arrival().
  void record_delay(size_t seat_index, Duration lateness, Duration lead) {
    deadline_controller_.record_arrival(seat_index, lateness, lead);
  }
  void reset_delays(size_t seat_index) { deadline_controller_.reset_seat(seat_index); }
  /// Must follow a change of the view.
  void find_awaited_seats();

 private:
  /// After this many ticks without members, the deadline has stopped changing.
  static constexpr uint32_t kEmptyTicksBeforeIdle = 150;

  const AnnouncedState& announced_;
  const SeatTable& table_;
  song_clock::DeadlineController& deadline_controller_;
  Duration deadline_;
  Tick next_tick_ = 0;
  /// The consecutive ticks that had no member to mix for.
  uint32_t empty_tick_count_ = 0;
  /// The audible seats whose frame for `next_tick_` has not arrived.
  SeatSet awaited_seats_;
  bool is_mixing_ = false;
  bool has_inherited_deadline_ = false;
};

}  // namespace cuckoo::mixer
