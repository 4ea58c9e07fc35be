#pragma once

#include "mixer/failover/room_handover.h"

namespace cuckoo::mixer {

/// A room's part of its mixer's reserved seats and room counts.
class SeatReservation {
 public:
  SeatReservation(const HostedRoom& room, const RoomHandover& handover)
      : room_(room), handover_(handover) {}

  void update_reservation(const pb::Placement& placement);
  /// `first_standby_id` is 0 if there is none.
  void update_reservation(uint32_t first_standby_id);
  void update_counts();
  void release_reservation();
  /// While set, the room reserves no seats and refuses joins.
  void set_seats_deferred(bool are_deferred) { are_seats_deferred_ = are_deferred; }
  bool try_reserve_deferred_seats();

  [[nodiscard]] bool are_seats_deferred() const { return are_seats_deferred_; }
  [[nodiscard]] int count_unreserved_seats() const;
  [[nodiscard]] const CapacityPlanner::Reservation& get_reservation() const { return reservation_; }

 private:
  const HostedRoom& room_;
  MixerContext& context_ = room_.get_context();
  const RoomHandover& handover_;
  CapacityPlanner::Reservation reservation_;
  CapacityPlanner::StandbyReservation standby_reservation_;
  RoomCounts counts_;
  bool are_seats_deferred_ = false;
};

}  // namespace cuckoo::mixer
