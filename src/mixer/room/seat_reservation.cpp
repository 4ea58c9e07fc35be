#include "mixer/room/seat_reservation.h"

namespace cuckoo::mixer {

void SeatReservation::update_reservation(const pb::Placement& placement) {
  const uint32_t first_standby_id = placement.mixers_size() > 1 ? placement.mixers(1).id() : 0;
  update_reservation(first_standby_id);
  const bool is_successor = first_standby_id == room_.get_own_id() && !room_.is_primary() &&
                            !room_.is_removed() && !room_.get_state().is_closed();
  context_.planner.replace_standby_reservation(
      standby_reservation_, room_.get_thread().get_index(),
      protocol::get_seat_price(room_.get_state().settings()),
      is_successor ? &placement.mixers(0) : nullptr);
}

void SeatReservation::update_reservation(uint32_t first_standby_id) {
  CapacityPlanner::Reservation reservation;
  // Deferred seats count against the target of a handover, and once a member of the room's former
  // mixers has connected without a join.
  const bool uses_seats =
      !are_seats_deferred_ || handover_.is_draining() || room_.has_connected_member();
  if (room_.is_primary() && !room_.get_state().is_closed() && uses_seats) {
    reservation = {room_.get_thread().get_index(),
                   protocol::get_seat_price(room_.get_state().settings()), first_standby_id,
                   handover_.is_moving(), handover_.get_target_id()};
  }
  context_.planner.replace_reservation(reservation_, reservation);
  update_counts();
}

void SeatReservation::update_counts() {
  RoomCounts counts;
  if (!room_.is_removed()) {
    const int member_count = room_.get_state().members_size();
    counts = {room_.is_primary(), room_.is_primary() ? member_count : 0, member_count > 0,
              room_.has_connected_member()};
  }
  context_.room_counts.replace_part(std::exchange(counts_, counts), counts);
}

void SeatReservation::release_reservation() {
  context_.planner.replace_reservation(reservation_, {});
  context_.planner.replace_standby_reservation(standby_reservation_, 0, 0, nullptr);
  update_counts();
}

int SeatReservation::count_unreserved_seats() const {
  return protocol::get_seat_price(room_.get_state().settings()) - reservation_.seat_count;
}

bool SeatReservation::try_reserve_deferred_seats() {
  are_seats_deferred_ =
      !context_.planner.has_reserve(room_.get_thread().get_index(), count_unreserved_seats());
  update_reservation(room_.get_state().placement());
  return !are_seats_deferred_;
}

}  // namespace cuckoo::mixer
