#pragma once

#include "mixer/realtime/room_view.h"
#include "mixer/realtime/takeover_policy.h"
#include "mixer/realtime/tenure_history.h"
#include "mixer/realtime/thread_context.h"

namespace cuckoo::mixer {

/// Which mixer owns a room's media path, and the room clock that goes with it.
class RoomOwnership {
 public:
  RoomOwnership(ThreadContext& context, RoomId room_id, Time clock_origin)
      : context_(context), room_id_(room_id), clock_origin_(clock_origin) {}

  [[nodiscard]] RoomId get_room_id() const { return room_id_; }
  [[nodiscard]] protocol::Epoch get_epoch() const { return epoch_; }
  [[nodiscard]] bool is_primary() const {
    return protocol::get_primary_id(epoch_) == context_.own_id;
  }
  [[nodiscard]] bool is_mixing() const {
    if (is_fenced_) return false;
    return is_primary() ? !is_abandoned_ : is_backing_up();
  }
  /// True for a standby that sends mixes, to all members or to those who stream to it.
  [[nodiscard]] bool is_backing_up_all() const { return is_backing_up() && serves_all_members_; }
  [[nodiscard]] bool is_backing_up() const { return action_ == StandbyAction::kBackUp; }
  /// True if this mixer sends mixes to `client`.
  [[nodiscard]] bool is_serving(Time now, const ClientEvidence& client) const {
    return is_primary() || is_backing_up_all() || (is_backing_up() && client.is_streaming_at(now));
  }

  [[nodiscard]] RoomTime to_room_time(Time time) const { return RoomTime(time - clock_origin_); }
  [[nodiscard]] Time to_local_time(RoomTime time) const {
    return clock_origin_ + time.time_since_epoch();
  }

  [[nodiscard]] Duration get_beacon_silence(Time now) const {
    return now - std::max(epoch_change_time_, last_beacon_.value_or(epoch_change_time_));
  }

  [[nodiscard]] protocol::HealthRank get_empty_room_health() const { return empty_room_health_; }
  [[nodiscard]] protocol::HealthRank get_primary_health() const { return primary_health_; }

  /// Adopts `epoch` if it is higher.
  void raise_epoch(Time now, protocol::Epoch epoch);
  /// The same for the epoch of `view`, which a mixer has claimed in etcd.
  void record_claim(Time now, const RoomView& view);
  /// The same for the control thread, which takes over only rooms without members. Their events
  /// may be out of date, so mixing waits for the claim or for a member's packet.
  void adopt_control_epoch(Time now, protocol::Epoch epoch);
  /// A fenced mixer neither mixes nor takes the room.
  void set_fenced(bool is_fenced) { is_fenced_ = is_fenced; }
  void record_uplink() { is_abandoned_ = false; }
  /// True if a member's report of `epoch` is the only way to learn of it. Otherwise the mixer that
  /// it names is this one, or sends beacons here.
  [[nodiscard]] bool needs_member_report(Time now, protocol::Epoch epoch,
                                         const RoomView& view) const;
  /// False once the primary's heartbeats have stopped for kBackupTimeout.
  [[nodiscard]] bool hears_primary(Time now) const;
  /// True if relaying would help the alarmed `client`: the primary runs, has time for it, and has
  /// not just caused the alarm by a stall.
  [[nodiscard]] bool needs_relay(Time now, const ClientEvidence& client) const;
  /// The lowest health that a member can truthfully report of the primary.
  [[nodiscard]] protocol::HealthRank get_min_primary_health(Time now) const;
  /// Adopts an uncommitted epoch that a client or peer reports, if it is plausible.
  void follow_epoch(Time now, protocol::Epoch epoch, const RoomView& view);
  /// A primary raises its epoch above `epoch`, which is that of a mixer that it has dropped.
  void supersede_epoch(Time now, protocol::Epoch epoch);
  void record_reported_epoch(protocol::Epoch epoch) { reported_epoch_ = epoch; }
  /// True if a member has reported an epoch that this mixer could not follow.
  [[nodiscard]] bool may_be_replaced() const { return reported_epoch_ > epoch_; }
  /// Returns true if the beacon is from the current primary, whose clock is then followed.
  bool follow_beacon(Time arrival_time, const RoomBeacon& beacon, const RoomView& view);
  /// Until its first beacon, a standby takes the earliest `clock_origin` that it is given.
  void correct_clock(Time clock_origin);
  /// A standby whose beacons have stopped takes `clock_origin`.
  void refresh_clock(Time now, Time clock_origin);
  /// Called by the primary.
  void set_primary_health(protocol::HealthRank health, bool has_members);
  void record_waiting_command(Time now, Time timeout_time) {
    if (now >= command_timeout_time_) command_wait_start_ = now;
    command_timeout_time_ = std::max(command_timeout_time_, timeout_time);
  }
  /// True for a standby while a command waits for a primary that has lost etcd.
  [[nodiscard]] bool is_needed_by_command(Time now) const {
    return !is_primary() && now < command_timeout_time_ &&
           protocol::implies_etcd_loss(primary_health_);
  }
  /// Called by the primary every tick.
  void update_member_reachability(Time now, std::span<const ClientEvidence> clients);

  /// A client streams to this standby.
  void start_evaluations(Time now) {
    if (!is_evaluating()) next_evaluation_time_ = now;
  }
  [[nodiscard]] bool is_evaluating() const { return next_evaluation_time_ != Time::max(); }
  [[nodiscard]] Time get_next_evaluation_time() const { return next_evaluation_time_; }
  /// Requires is_evaluating(). Runs a standby's rules, if they are due or `is_tick_due`.
  void run_due_evaluation(Time now, bool is_tick_due, const RoomView& view,
                          std::span<const ClientEvidence> clients);

  /// A primary sends its next beacon with the next heartbeat.
  void request_beacon() {
    is_beacon_urgent_ = is_primary();
    context_.has_urgent_beacons |= is_beacon_urgent_;
  }
  /// Queues a beacon for each standby if its state has changed, or if `is_periodic`.
  void queue_beacons(Time now, const RoomView& view, Duration deadline, const PositionHold& hold,
                     bool is_periodic);

 private:
  /// Runs a standby's rules. Returns true if they must run again soon.
  bool evaluate_standby(Time now, bool is_tick_due, const RoomView& view,
                        std::span<const ClientEvidence> clients);
  /// True while this mixer is new to the room, and an earlier member has not reached it yet.
  [[nodiscard]] bool awaits_sessions(Time now, const RoomView& view,
                                     std::span<const ClientEvidence> clients) const;
  /// True for another standby whose heartbeats arrive.
  [[nodiscard]] bool is_live_standby(Time now, uint32_t mixer_id) const;
  [[nodiscard]] bool is_plausible_successor(protocol::Epoch epoch) const;
  [[nodiscard]] std::optional<StandbyStatus> get_standby_status(Time now,
                                                                const RoomView& view) const;

  ThreadContext& context_;
  const RoomId room_id_;
  protocol::Epoch epoch_ = 0;
  protocol::Epoch claimed_epoch_ = 0;
  protocol::Epoch reported_epoch_ = 0;
  /// All members fell silent before the claim: they may follow a placement without this mixer.
  bool is_abandoned_ = false;
  bool is_fenced_ = false;
  bool is_beacon_urgent_ = false;
  bool serves_all_members_ = false;
  protocol::HealthRank empty_room_health_ = protocol::HealthRank::kFull;
  protocol::HealthRank primary_health_ = protocol::HealthRank::kFull;
  StandbyAction action_ = StandbyAction::kIdle;
  Time clock_origin_;
  Time epoch_change_time_;
  uint32_t first_sequence_ = 0;
  Time first_view_time_;
  std::optional<Time> last_beacon_;
  Time command_wait_start_;
  Time command_timeout_time_ = Time::min();
  /// When the rules last asked for a backup.
  Time backup_request_time_;
  Time next_evaluation_time_ = Time::max();
  TenureHistory tenures_;
};

}  // namespace cuckoo::mixer
