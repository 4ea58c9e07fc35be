#pragma once

#include <array>
#include <optional>

#include "client/audio_device.h"
#include "client/client_observer.h"
#include "client/timing.h"

namespace cuckoo::client {

struct PlayoutPeriod {
  /// Without `samples`. Empty for a period of silence, while playout waits for its first tick.
  std::optional<PlayoutReport> report;
  /// Samples to add to kFrameSamples: exactly for silence, else as far as a time stretch can.
  int length_change = 0;
  /// Samples of the period to play per output sample.
  double rate = 1;
  /// Instead of silence, the previous period continues for about half a frame.
  bool is_extension = false;
};

/// The jitter buffer, without the payloads. It plays every tick once and in order, and follows
/// Timing::playout_delay by changing the lengths of periods.
class PlayoutSchedule {
 public:
  static constexpr size_t kSlotCount = 32;
  static constexpr size_t get_slot_index(Tick tick) { return tick % kSlotCount; }

  /// Returns whether the frame now occupies its slot.
  bool store_frame(const session::MixFrame& frame, Time received_at);

  /// Decides, during `block`, the period that starts at output sample `start_index`.
  PlayoutPeriod begin_period(const Timing& timing, const DeviceBlock& block, double start_index);

  [[nodiscard]] uint32_t get_concealed_count() const { return concealed_count_; }
  /// Adds the state, and the slots of the next ticks.
  void list_working_set(WorkingSet& working_set) const {
    working_set.add_range(*this, slots_);
    working_set.add_bytes(&slots_[get_slot_index(next_tick_.value_or(0))], 2 * sizeof(Slot));
  }

 private:
  struct Slot {
    Time received_at = Time::max();
    bool is_backup = false;
    PlayoutReport report;
  };

  [[nodiscard]] const PlayoutReport* find_frame(Tick tick, Time callback_time) const;
  PlayoutReport take_frame(Tick tick, const Timeline& timeline, Time callback_time);

  uint32_t concealed_count_ = 0;
  /// Empty until playout has started.
  std::optional<Tick> next_tick_;
  std::optional<PlayoutReport> previous_;
  std::array<Slot, kSlotCount> slots_{};
};

}  // namespace cuckoo::client
