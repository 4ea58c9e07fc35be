#pragma once

#include "mixer/realtime/room_context.h"

namespace cuckoo::mixer {

/// Turns one room's due tick into jobs for the engine, and the engine's results into mixes.
class TickMixer {
 public:
  /// A tick whose frames have all arrived is due this long before its deadline, so that a
  /// stall of the thread or a burst of due rooms does not make it late.
  static constexpr Duration kDueEarliness = 4ms;
  /// Such a tick may be mixed from this long before its deadline, to fill another room's batch.
  /// It leaves 0.3 ms of the promised 5 ms for the error of a standby's room clock.
  static constexpr Duration kMaxMixEarliness = 4700us;

  [[nodiscard]] static bool is_mixable(const RoomContext& room, Time now) {
    return room.schedule.is_mixing() &&
           room.ownership.to_room_time(now) >= room.schedule.get_mix_time(kMaxMixEarliness);
  }
  /// When prepare_mix() must be called next.
  [[nodiscard]] static Time get_due_time(const RoomContext& room);
  /// Fills one of `jobs` per connected member if is_mixable(), and returns how many. If any, the
  /// caller mixes them and calls finish_mix().
  size_t prepare_mix(RoomContext& room, Time now, std::span<engine::MemberJob, kMaxSeats> jobs);
  void finish_mix(RoomContext& room, Time now, const engine::RoomJob& job) const;

  /// The take in which the channels' statistics were counted.
  [[nodiscard]] uint32_t get_statistics_take_number() const { return statistics_take_number_; }
  /// True if the last tick belonged to that take.
  [[nodiscard]] bool is_recording() const { return is_recording_; }

 private:
  size_t fill_jobs(RoomContext& room, Time now, std::span<engine::MemberJob, kMaxSeats> jobs);

  uint32_t statistics_take_number_ = 0;
  bool is_recording_ = false;
  /// The last tick lacked a singer who has been silent for too long to keep a channel.
  bool has_absent_singer_ = false;
  /// A segment in a frame of the tick being mixed that the room's timeline lacks.
  std::optional<uint32_t> missed_segment_;
};

}  // namespace cuckoo::mixer
