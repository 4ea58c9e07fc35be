#pragma once

#include <algorithm>

#include "base/frame.h"

namespace cuckoo::mixer {

/// A position that a write may have committed, and that has not been announced.
struct PendingPosition {
  bool operator==(const PendingPosition&) const = default;
  [[nodiscard]] bool is_set() const { return tick != UINT32_MAX; }

  /// The event with the position follows this one.
  uint32_t sequence = 0;
  Tick tick = UINT32_MAX;
};

/// Keeps a mix thread from sending mixes past a position that a stalled control thread has left
/// pending, because a successor may have to keep that position. A control thread that runs on time
/// announces or withdraws each position before it is overdue, whether or not etcd answers.
class PositionHold {
 public:
  /// A position is overdue from this long before its tick, which leaves time for a handover.
  static constexpr Duration kOverdueLead = 260ms;

  /// From this mixer's control thread.
  void set_own_position(PendingPosition position) { own_position_ = position; }
  /// From the primary's beacon.
  void set_reported_position(PendingPosition position) { reported_position_ = position; }

  /// `sequence` is the last event in the room's timeline. Returns true if is_overdue() has changed.
  bool update_positions(RoomTime now, uint32_t sequence) {
    if (sequence > own_position_.sequence) own_position_ = {};
    if (sequence > reported_position_.sequence) reported_position_ = {};
    const bool is_overdue = get_tick_at(now + kOverdueLead) >= own_position_.tick;
    return std::exchange(is_overdue_, is_overdue) != is_overdue;
  }

  /// True if this mixer's own control thread is the stalled one.
  [[nodiscard]] bool is_overdue() const { return is_overdue_; }
  /// From this position on, no mix is sent.
  [[nodiscard]] PendingPosition get_held_position() const {
    return is_overdue_ && own_position_.tick < reported_position_.tick ? own_position_
                                                                       : reported_position_;
  }

 private:
  PendingPosition own_position_;
  PendingPosition reported_position_;
  bool is_overdue_ = false;
};

}  // namespace cuckoo::mixer
