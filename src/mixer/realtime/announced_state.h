#pragma once

#include <memory>

#include "mixer/realtime/room_view.h"
#include "mixer/realtime/seat_set.h"

namespace cuckoo::mixer {

/// What a mix thread knows of one room's events: the control thread's view, and the segments that
/// members have relayed since, so that mixes have the right stamps however far the view is behind.
class AnnouncedState {
 public:
  /// Returns the previous view through `view`.
  void swap_view(std::shared_ptr<const RoomView>& view);
  /// Extends the timeline by the `announcements` that are signed with one of `secrets`.
  void follow_announcements(std::span<const protocol::Key> secrets, RoomId room_id,
                            ByteSpan announcements);

  [[nodiscard]] const RoomView& get_view() const { return *view_; }
  /// The seats that have a member, one who may sing, and one who is also not muted.
  [[nodiscard]] SeatSet get_occupied_seats() const { return occupied_seats_; }
  [[nodiscard]] SeatSet get_singer_seats() const { return singer_seats_; }
  [[nodiscard]] SeatSet get_audible_seats() const { return audible_seats_; }

  [[nodiscard]] const Timeline& get_timeline() const {
    return relayed_sequence_ > view_->sequence ? relayed_timeline_ : view_->timeline;
  }
  /// The last event that get_timeline() reflects.
  [[nodiscard]] uint32_t get_timeline_sequence() const {
    return std::max(relayed_sequence_, view_->sequence);
  }

  /// The end of the fields that every packet uses.
  [[nodiscard]] const void* get_header_end() const { return &relayed_timeline_; }

 private:
  std::shared_ptr<const RoomView> view_ = std::make_shared<RoomView>();
  SeatSet occupied_seats_;
  SeatSet singer_seats_;
  SeatSet audible_seats_;
  /// The last event that `relayed_timeline_` reflects.
  uint32_t relayed_sequence_ = 0;
  Timeline relayed_timeline_;
};

}  // namespace cuckoo::mixer
