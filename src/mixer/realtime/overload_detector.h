#pragma once

#include "base/ids.h"
#include "base/time.h"

namespace cuckoo::mixer {

/// A mix that begins more than this after its deadline is late.
inline constexpr Duration kLateMixThreshold = 5ms;

/// Detects that a mix thread runs, but too slowly for its rooms. The response escalates with the
/// time for which the thread has been behind without interruption. A stall from which it catches up
/// at once counts for nothing, however long.
class OverloadDetector {
 public:
  explicit OverloadDetector(size_t seat_limit)
      : free_channel_count_(static_cast<int64_t>(seat_limit)) {}

  /// Call when the thread starts or stops mixing for a member.
  void record_opened_channel() { --free_channel_count_; }
  void record_closed_channel() { ++free_channel_count_; }
  /// Negative if the thread mixes for more members than its seat limit.
  [[nodiscard]] int64_t get_free_channel_count() const { return free_channel_count_; }
  /// Call at each poll, with the earliest deadline of its work.
  void record_work(Time now, Time deadline);

  /// True if each room is to mix only its newest due tick.
  [[nodiscard]] bool skips_backlog() const;
  /// True if that has not ended the backlog.
  [[nodiscard]] bool is_overloaded() const;
  /// True during an overload, for up to 4 s afterwards, and at the seat limit.
  [[nodiscard]] bool is_saturated() const {
    return overload_time_ > Duration() || free_channel_count_ <= 0;
  }

  /// True for a share of the rooms, which grows while the overload lasts. Their members hand them
  /// to a standby whose health is full.
  [[nodiscard]] bool sheds_room(RoomId room_id) const;

 private:
  int64_t free_channel_count_;
  Time last_poll_time_;
  bool is_behind_ = false;
  Duration behind_time_{};
  /// Rises during an overload, and decays otherwise.
  Duration overload_time_{};
};

}  // namespace cuckoo::mixer
