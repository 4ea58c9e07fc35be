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

void MixRoom::prefetch_occupied_seats() const {
  constexpr size_t kViewHeaderBytes = 128;
  prefetch_object(*view_, kViewHeaderBytes);
  for (const size_t index : occupied_seats_) prefetch_seat(index);
  if (!next_evaluation_time_) return;
  // A standby's rules read every seat.
  prefetch_object(evidence_);
  for (const RoomView::Seat& seat : view_->seats) prefetch_object(seat.member_id);
  prefetch_object(view_->mixers);
}

void MixRoom::prefetch_sessions() const {
  if (!is_mixing_) return;
  for (const size_t index : occupied_seats_) {
    if (const MemberSession* session = seats_[index].session.get()) {
      session->prefetch_client_state();
      session->prefetch_tick(next_tick_);
    }
  }
}

void MixRoom::prefetch_payloads() const {
  if (!is_mixing_) return;
  for (const size_t index : occupied_seats_) {
    if (const MemberSession* session = seats_[index].session.get())
      context_.payloads.prefetch_payload(session->get_live_frame(next_tick_).payload);
  }
}

void MixRoom::prefetch_outputs() const {
  for (const size_t index : occupied_seats_) {
    const MemberSession* session = seats_[index].session.get();
    if (session == nullptr) continue;
    constexpr size_t kTypicalOverheadBytes = 48;
    const size_t mix_count = session->requests_repeats ? 2 : 1;
    session->prefetch_header();
    session->link.prefetch_keys(kTypicalOverheadBytes + mix_count * kNominalPayloadBytes);
    session->prefetch_tick(next_tick_);
    deadline_controller_.prefetch_seat(index);
    const auto& previous_mix = session->sent_mixes[(next_tick_ - 1) % session->sent_mixes.size()];
    if (session->requests_repeats) context_.payloads.prefetch_payload(previous_mix.payload);
    deadline_controller_.prefetch_update(index);
  }
}

}  // namespace cuckoo::mixer
