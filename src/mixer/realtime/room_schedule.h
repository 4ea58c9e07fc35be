#pragma once

#include "mixer/realtime/mix_batch.h"

namespace cuckoo::mixer {

/// Decides which rooms of a mix thread are mixed next. Only the constructor allocates.
class RoomSchedule {
 public:
  explicit RoomSchedule(size_t room_capacity);

  void add_room(MixRoom& room);
  void remove_room(const MixRoom& room);
  /// Must follow anything that can change room.get_due_time().
  void reschedule_room(const MixRoom& room) {
    due_times_[room.schedule_index] = room.get_due_time();
  }
  [[nodiscard]] std::span<MixRoom* const> get_rooms() const { return rooms_; }

  /// Returns the most urgent due rooms, and then rooms that are nearly due. Reports their lateness
  /// to `overload`.
  MixBatch select_batch(Time now, OverloadDetector& overload);
  /// Requires that only rooms of the batch have changed since select_batch().
  [[nodiscard]] Time find_next_due_time() const;

 private:
  /// Sets due_indices_, nearly_due_indices_ and later_due_time_.
  void find_due_rooms(Time now);

  /// Both are indexed by MixRoom::schedule_index. A scan of about a thousand times costs less than
  /// keeping a heap in order.
  std::vector<MixRoom*> rooms_;
  std::vector<Time> due_times_;
  std::vector<uint32_t> due_indices_;
  /// Rooms that may be mixable, although they are not due.
  std::vector<uint32_t> nearly_due_indices_;
  /// The earliest due time of the rooms that are in neither list.
  Time later_due_time_ = Time::max();
};

}  // namespace cuckoo::mixer
