#pragma once

#include "client/session/room_follower.h"

namespace cuckoo::session {

/// True for the errors after which the same request to a coordinator can succeed.
inline bool is_transient(const Error& error) {
  return error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kUnknownOutcome;
}

/// Decides when a session asks a coordinator for its room, how often, and for how long.
class JoinPolicy {
 public:
  /// Without a primary, or behind on events, for this long, the session asks a coordinator.
  static constexpr Duration kRejoinTimeout = 1s;

  /// The references must outlive it.
  JoinPolicy(const Scheduler& scheduler, const ControlChannel& control_channel,
             const RoomFollower& room, const MediaChannel& media)
      : scheduler_(scheduler), control_channel_(control_channel), room_(room), media_(media) {}

  /// Requires that the member has joined.
  [[nodiscard]] bool needs_rejoin() const;
  [[nodiscard]] Duration get_first_backoff() const;
  /// `is_overloaded` is is_overload() of the last attempt's error.
  [[nodiscard]] Duration get_next_backoff(Duration backoff, bool has_sent_leave,
                                          bool is_overloaded) const;
  /// True if a coordinator has shed the join, or has timed out while the member has a mixer. One
  /// without any must be back within 2 s of etcd's return.
  [[nodiscard]] bool is_overload(const Error& error) const {
    return error.code == ErrorCode::kRateLimited ||
           (error.code == ErrorCode::kUnknownOutcome && !hears_no_mixer());
  }
  [[nodiscard]] bool should_retry_join(const Error& error) const;
  [[nodiscard]] Duration get_primary_silence() const {
    return scheduler_.now() - media_.get_last_acknowledged();
  }

 private:
  [[nodiscard]] bool hears_no_mixer() const;
  [[nodiscard]] bool has_lost_room() const;
  /// Only a grant can then bring the member up to date.
  [[nodiscard]] bool has_missed_too_many_events() const;
  [[nodiscard]] Duration get_max_backoff(bool has_sent_leave, bool is_overloaded) const;

  const Scheduler& scheduler_;
  const ControlChannel& control_channel_;
  const RoomFollower& room_;
  const MediaChannel& media_;
  const Time creation_time_ = scheduler_.now();
};

}  // namespace cuckoo::session
