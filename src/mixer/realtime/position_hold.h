#pragma once

#include <algorithm>
#include <atomic>
#include <utility>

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

/// Decides between a control thread that announces a position and a mix thread that reports it as
/// expired, so that never both happen, wherever either thread stalls.
class AnnouncementGate {
 public:
  /// Called by the control thread before it announces the events up to `sequence`, whose first
  /// position is `tick`. Returns false if that has expired.
  bool try_announce(uint32_t sequence, Tick tick) {
    State state = state_.load();
    while (state.expired_tick < tick) {
      if (state_.compare_exchange_weak(state, {sequence, state.expired_tick})) return true;
    }
    return false;
  }

  /// Called by the mix thread. Expires all positions up to `position.tick`, unless an event after
  /// `position.sequence` is being announced.
  bool try_expire(PendingPosition position) {
    State state = state_.load();
    while (state.announced_sequence <= position.sequence) {
      const State next{state.announced_sequence, std::max(state.expired_tick, position.tick)};
      if (state_.compare_exchange_weak(state, next)) return true;
    }
    return false;
  }

 private:
  struct alignas(8) State {
    uint32_t announced_sequence;
    Tick expired_tick;
  };
  static_assert(std::atomic<State>::is_always_lock_free);

  std::atomic<State> state_{State{0, 0}};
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
    const PendingPosition limit{own_position_.sequence, get_tick_at(now + kOverdueLead)};
    const bool is_overdue = limit.tick >= own_position_.tick;
    expired_position_ = is_overdue && gate_.try_expire(limit) ? limit : PendingPosition();
    return std::exchange(is_overdue_, is_overdue) != is_overdue;
  }

  /// True if this mixer's own control thread is the stalled one.
  [[nodiscard]] bool is_overdue() const { return is_overdue_; }
  /// From this position on, no mix is sent.
  [[nodiscard]] PendingPosition get_held_position() const {
    return is_overdue_ && own_position_.tick < reported_position_.tick ? own_position_
                                                                       : reported_position_;
  }
  /// This mixer announces no event after that sequence whose position is at most that tick, so a
  /// successor may move those.
  [[nodiscard]] PendingPosition get_expired_position() const { return expired_position_; }
  /// The only member that the control thread may use.
  AnnouncementGate& get_gate() { return gate_; }

 private:
  AnnouncementGate gate_;
  PendingPosition expired_position_;
  PendingPosition own_position_;
  PendingPosition reported_position_;
  bool is_overdue_ = false;
};

}  // namespace cuckoo::mixer
