#pragma once

#include "mixer/room/hosted_room.h"

namespace cuckoo::mixer {

/// On a standby: takes the room over if its primary is silent or less healthy, and no member is
/// there to carry out the failover.
class PrimaryMonitor {
 public:
  explicit PrimaryMonitor(HostedRoom& room) : room_(room) {}

  /// Runs one maintenance round. `own_health` is this mixer's, as a standby.
  void check_primary(protocol::Health own_health);
  /// Resolves once this mixer is the primary, or with kUnavailable after `timeout`.
  Future<Result<pb::Empty>> await_takeover(Duration timeout);
  /// The room has a new primary, which may be this mixer.
  void record_epoch_change();
  [[nodiscard]] bool has_waiting_command() const;

 private:
  [[nodiscard]] bool is_first_standby(const pb::Placement& placement) const;
  [[nodiscard]] bool is_primary_silent() const;
  /// True if a command waits for a lost primary, and every member of `state` is silent too.
  [[nodiscard]] bool is_takeover_urgent(const pb::RoomState& state) const;
  /// Reads the room clock of a primary whose beacons do not arrive, through a coordinator.
  Detached refresh_clock();
  Detached check_silent_primary();
  /// Resolves with true if `primary` answers, directly or not, that a member is connected to it.
  Future<bool> check_primary_has_members(pb::MixerEndpoint primary);

  HostedRoom& room_;
  MixerContext& context_ = room_.get_context();
  const RoomSnapshot& snapshot_ = room_.get_snapshot();
  std::vector<Promise<Result<pb::Empty>>> takeover_waiters_;
  /// These are counted in maintenance rounds, so that this mixer's own pauses add nothing.
  Duration primary_silence_{};
  Duration healthier_time_{};
  Time next_primary_check_time_ = Time::min();
  Time next_clock_refresh_time_ = Time::min();
};

}  // namespace cuckoo::mixer
