#pragma once

#include <map>

#include "mixer/commands/room_record.h"
#include "mixer/failover/peer_rpc.pb.h"
#include "mixer/mixer.h"
#include "mixer/realtime/room_view.h"

namespace cuckoo::mixer {

inline bool is_seal_event(const pb::RoomEvent& event) {
  return event.command().kind() == pb::COMMAND_SEAL_TAKE;
}

/// Decides the events that a room's primary issues without a command: end the song, free the seats
/// of silent members, seal takes, and close the empty room. Standbys run it too, so its timers
/// survive a failover. They advance only in record_observation(), so not while the mixer is paused.
class RoomTimeouts {
 public:
  struct Observation {
    Duration elapsed{};
    bool is_primary = false;
    bool is_store_writable = false;
    RoomTime room_time;
  };

  explicit RoomTimeouts(SilenceTimeouts timeouts) : timeouts_(timeouts) {}

  void record_observation(const pb::RoomRecord& record, const RoomSnapshot& snapshot,
                          const Observation& observation);

  /// The room had lost all its mixers, for an unknown time after the last event of `record`.
  void record_recovery(const pb::RoomRecord& record);
  /// Marks the take as interrupted at its stop, whoever returns until then.
  void interrupt_take(uint32_t take_number) { interrupted_take_number_ = take_number; }
  /// The member is reachable, and only the mixer's lack of seats keeps it from connecting.
  void record_refused_join(const pb::Member& member) {
    idle_time_ = seat_timers_.at(member.seat_index()).silence = {};
  }

  /// True if no event falls due during `period`, which begins at its `room_time`, provided that no
  /// member connects or disconnects. With `is_seal_queued`, the seal of a take is no such event.
  [[nodiscard]] bool is_quiet(const pb::RoomRecord& record, const Observation& period,
                              bool is_seal_queued = false) const;
  /// Stands for the observations of a quiet room whose stores were writable.
  void skip_observations(Duration elapsed);

  [[nodiscard]] pb::RoomTimers export_timers() const;
  void import_timers(const pb::RoomTimers& timers);

  /// Returns the events that are due. They are valid together, after `record`, which may be newer
  /// than the last observation. Without `wall_time`, the room clock alone expires invitations.
  [[nodiscard]] std::vector<pb::RoomEvent> list_due_events(
      const pb::RoomRecord& record, Tick current_tick, WallTime wall_time = WallTime::max()) const;

  /// Returns `take` with what this mixer has seen of its participants.
  [[nodiscard]] pb::TakeDescription describe_take(pb::TakeDescription take) const;

 private:
  struct SeatTimer {
    uint32_t join_sequence = 0;
    Duration silence{};
    bool is_connected = false;
  };
  /// A participant of a stopped take.
  struct Tail {
    /// When the member was first seen to have all frames saved.
    std::optional<Tick> saved_tick;
    bool is_awaited = true;
    bool has_connected = false;
    /// The part of the grace period that is used up.
    Duration grace_time{};
    /// The time as primary since the grace period ended. Handovers do not restart it.
    Duration overdue_primary_time{};
  };
  struct StoppedTake {
    Duration writable_time{};
    std::map<MemberId, Tail> tails;
  };
  /// A take without a song length that no member has been seen to continue since a recovery.
  struct AbandonedTake {
    uint32_t number = 0;
    /// Of the last event before the recovery.
    uint32_t sequence = 0;
    /// The start of the segment in which the mixers were lost.
    Tick tick = 0;
  };

  void observe_stopped_take(const pb::RoomState& state, const pb::TakeDescription& take,
                            const RoomSnapshot& snapshot, const Observation& observation);
  /// True if an observation could find that a participant of `take` has saved more frames.
  [[nodiscard]] bool needs_observation(const pb::TakeDescription& take, bool is_primary) const;
  [[nodiscard]] bool is_seal_due(const pb::TakeDescription& take, Tick current_tick) const;
  [[nodiscard]] std::optional<pb::RoomEvent> get_due_stop(const pb::RoomRecord& record,
                                                          Tick current_tick) const;
  [[nodiscard]] pb::RoomEvent make_seal_event(const pb::TakeDescription& take) const;
  [[nodiscard]] bool has_unobserved_activity(const pb::RoomRecord& record) const;
  [[nodiscard]] bool may_time_out() const;

  SilenceTimeouts timeouts_;
  Duration primary_time_{};
  /// Since the stores were last unwritable.
  Duration store_writable_time_{};
  /// Since a member was last connected, a user's command was applied, or a take stopped.
  Duration idle_time_{};
  uint32_t observed_sequence_ = 0;
  std::array<SeatTimer, kMaxSeats> seat_timers_;
  std::map<uint32_t, StoppedTake> stopped_takes_;
  AbandonedTake abandoned_take_;
  uint32_t interrupted_take_number_ = 0;
};

}  // namespace cuckoo::mixer
