#pragma once

#include "mixer/failover/health_reporter.h"
#include "mixer/failover/standby_sync.h"
#include "mixer/room/seat_reservation.h"

namespace cuckoo::mixer {

/// On the primary: keeps a room's standbys chosen, and commits each change of its placement.
class PlacementKeeper {
 public:
  PlacementKeeper(HostedRoom& room, const StandbySync& standby_sync, RoomHandover& handover,
                  SeatReservation& seats, const HealthReporter& health_reporter)
      : room_(room),
        standby_sync_(standby_sync),
        handover_(handover),
        seats_(seats),
        health_reporter_(health_reporter) {}

  /// The age is counted in maintenance rounds, so that this mixer's own pauses add nothing.
  void advance_age() { placement_age_ += kMaintenanceInterval; }
  void reset_age() { placement_age_ = {}; }
  /// Both belong to each of the primary's maintenance rounds, in this order.
  void advance_timers();
  void review_placement();
  /// The claim that establishes the room here leaves these mixers out. One that still runs would
  /// otherwise take the room back as its standby, with the former placement's clock and timers.
  void set_silent_mixers(std::vector<std::string> node_ids) {
    silent_node_ids_ = std::move(node_ids);
  }
  /// As in RoomLog::Owner.
  [[nodiscard]] pb::Placement plan_claim(const pb::RoomState& state) const;
  [[nodiscard]] bool is_settled() const;

  [[nodiscard]] Duration get_age() const { return placement_age_; }
  /// True if a greater age would change no decision, and no change is being prepared.
  [[nodiscard]] bool is_stable() const;

 private:
  [[nodiscard]] Duration get_move_delay() const;
  void start_move_if_overloaded();
  [[nodiscard]] bool may_members_follow_lost_standby() const;
  [[nodiscard]] bool is_suspect(const pb::MixerEndpoint& standby) const;
  /// Returns nothing if the room keeps its placement.
  std::optional<pb::Placement> plan_placement();
  Detached update_placement();
  void propose_placement(const pb::RoomEvent& event);

  HostedRoom& room_;
  MixerContext& context_ = room_.get_context();
  const StandbySync& standby_sync_;
  RoomHandover& handover_;
  SeatReservation& seats_;
  const HealthReporter& health_reporter_;
  std::vector<std::string> silent_node_ids_;
  Duration placement_age_{};
  Duration busy_log_time_{};
  bool is_probing_new_standbys_ = false;
  bool is_placement_pending_ = false;
};

}  // namespace cuckoo::mixer
