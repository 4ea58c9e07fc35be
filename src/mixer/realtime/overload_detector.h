#pragma once

#include "base/time.h"

namespace cuckoo::mixer {

/// A mix that begins more than this after its deadline is late.
inline constexpr Duration kLateMixThreshold = 5ms;

/// Detects that a mix thread runs, but too slowly for its rooms. A stall from which it catches up
/// at once counts for nothing, however long.
class OverloadDetector {
 public:
  explicit OverloadDetector(size_t seat_limit)
      : free_channel_count_(static_cast<int64_t>(seat_limit)),
        failover_excess_count_(free_channel_count_ / kSeatsPerFailoverExcess) {}

  /// Call when the thread starts or stops mixing for a member, who takes `seat_count` seats.
  void record_opened_channel(int seat_count = 1) { free_channel_count_ -= seat_count; }
  void record_closed_channel(int seat_count = 1) { free_channel_count_ += seat_count; }
  /// Negative if the thread's members take more seats than its limit.
  [[nodiscard]] int64_t get_free_channel_count() const { return free_channel_count_; }
  /// Call at each poll, with the earliest deadline of its work.
  void record_work(Time now, Time deadline);

  /// Call at the end of each poll, with the time at which it began.
  void record_poll(Time now, Time next_poll_time);
  /// How long the thread has been kept from running at `time`. It is 0 up to kLateMixThreshold,
  /// which the thread's own work between two polls can take.
  [[nodiscard]] Duration get_stall(Time time) const {
    return time - kLateMixThreshold > planned_poll_time_ ? time - planned_poll_time_ : Duration();
  }

  /// True if the thread has no time for a peer's members: its own work is late or just was, or the
  /// datagram that arrived at `arrival_time` is part of a backlog.
  [[nodiscard]] bool is_catching_up(Time arrival_time) const;
  /// True if more work would only make the thread's own rooms late, whatever its seats.
  [[nodiscard]] bool lacks_cpu() const { return was_just_overloaded() || is_short_of_cpu(); }
  /// True while stalls keep taking over a tenth of the thread's time, as on an oversold host.
  [[nodiscard]] bool is_short_of_cpu() const;
  /// The part of the last seconds that those stalls have taken, or 0 unless is_short_of_cpu().
  [[nodiscard]] double get_stall_share() const { return is_short_of_cpu() ? stall_share_ : 0; }
  /// True if the thread has long been behind. Each room then mixes only its newest due tick.
  [[nodiscard]] bool is_overloaded() const;
  /// True during an overload, and for as long afterwards, up to kMaxStall.
  [[nodiscard]] bool was_just_overloaded() const { return overload_time_ > Duration(); }
  /// True if the thread has no time to spare for a room. One that `is_mixing` has its seats
  /// already. The rooms of a primary that `has_failed` may take a few seats beyond the limit,
  /// because whole rooms pass the quotas by which the reserve is divided.
  [[nodiscard]] bool is_saturated(bool is_mixing, bool has_failed = false) const {
    return lacks_cpu() || lacks_seats(is_mixing, has_failed);
  }
  [[nodiscard]] bool lacks_seats(bool is_mixing, bool has_failed = false) const {
    return free_channel_count_ + (has_failed ? failover_excess_count_ : 0) < (is_mixing ? 0 : 1);
  }

 private:
  static constexpr int64_t kSeatsPerFailoverExcess = 16;

  int64_t free_channel_count_;
  const int64_t failover_excess_count_;
  Time last_work_time_;
  Time last_poll_time_;
  Time planned_poll_time_ = Time::max();
  /// The recent stalls beyond the tolerated share of the time.
  Duration excess_stall_time_{};
  double stall_share_ = 0;
  bool is_behind_ = false;
  Duration behind_time_{};
  /// Rises during an overload, and decays otherwise.
  Duration overload_time_{};
};

}  // namespace cuckoo::mixer
