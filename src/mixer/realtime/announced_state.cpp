#include "mixer/realtime/announced_state.h"

namespace cuckoo::mixer {

void AnnouncedState::swap_view(std::shared_ptr<const RoomView>& view) {
  view_.swap(view);
  occupied_seats_ = singer_seats_ = audible_seats_ = {};
  for (size_t index = 0; index < kMaxSeats; ++index) {
    const RoomView::Seat& member = view_->seats[index];
    if (member.member_id != 0) occupied_seats_.insert(index);
    if (member.may_sing) singer_seats_.insert(index);
    if (member.may_sing && !member.is_muted) audible_seats_.insert(index);
  }
}

void AnnouncedState::follow_announcements(std::span<const protocol::Key> secrets, RoomId room_id,
                                          ByteSpan announcements) {
  relayed_timeline_ = get_timeline();
  relayed_sequence_ = protocol::extend_timeline(relayed_timeline_, get_timeline_sequence(), secrets,
                                                room_id, announcements);
}

}  // namespace cuckoo::mixer
