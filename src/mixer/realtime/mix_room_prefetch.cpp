// What MixRoom loads into the caches before it handles a packet or mixes a tick. Each pass reads
// only what the previous one has loaded.
#include "mixer/realtime/mix_room.h"

namespace cuckoo::mixer {

void MixRoom::prefetch_header() const { prefetch_range(this, &seats_); }

void MixRoom::prefetch_seat(size_t seat_index) const {
  prefetch_range(&seats_[seat_index], &seats_[seat_index].report);
  prefetch_object(evidence_[seat_index]);
  deadline_controller_.prefetch_seat(seat_index);
}

void MixRoom::prefetch_view(size_t seat_index) const {
  prefetch_range(view_.get(), &view_->timeline);
  prefetch_object(view_->seats[seat_index]);
  deadline_controller_.prefetch_window(seat_index);
}

void MixRoom::prefetch_takes(size_t seat_index) const {
  const std::vector<uint32_t>& numbers = view_->seats[seat_index].writable_take_numbers;
  if (!numbers.empty()) prefetch_object(numbers.front());
}

void MixRoom::prefetch_occupied_seats() const {
  constexpr size_t kViewHeaderBytes = 128;
  prefetch_object(*view_, kViewHeaderBytes);
  for (const size_t index : occupied_seats_) prefetch_seat(index);
}

void MixRoom::prefetch_sessions() const {
  if (!is_mixing_) return;
  for (const size_t index : occupied_seats_) {
    if (const MemberSession* session = seats_[index].session.get()) {
      session->prefetch_header();
      session->prefetch_tick(next_tick_);
    }
  }
}

}  // namespace cuckoo::mixer
