// What MixRoom loads into the caches before it handles a packet or mixes a tick. Each pass reads
// only what the previous one has loaded.
#include "mixer/realtime/mix_room.h"

namespace cuckoo::mixer {

void MixRoom::prefetch_header() const {
  prefetch_range(&schedule_index, room_.announced.get_header_end());
}

void MixRoom::prefetch_seat(size_t seat_index) const {
  prefetch_range(&table_.seats[seat_index], &table_.seats[seat_index].report);
  prefetch_object(table_.evidence[seat_index]);
  deadline_controller_.prefetch_seat(seat_index);
}

void MixRoom::prefetch_occupied_seats() const {
  constexpr size_t kViewHeaderBytes = 128;
  prefetch_object(room_.get_view(), kViewHeaderBytes);
  for (const size_t index : room_.announced.get_occupied_seats()) prefetch_seat(index);
  if (!room_.ownership.is_evaluating()) return;
  // A standby's rules read every seat.
  prefetch_object(table_.evidence);
  for (const RoomView::Seat& seat : room_.get_view().seats) prefetch_object(seat.member_id);
  prefetch_object(room_.get_view().mixers);
}

void MixRoom::prefetch_sessions() const {
  if (!is_mixing()) return;
  const Tick tick = room_.schedule.get_next_tick();
  for (const size_t index : room_.announced.get_occupied_seats()) {
    if (const MemberSession* session = table_.seats[index].session.get()) {
      session->prefetch_client_state();
      session->prefetch_tick(tick);
    }
  }
}

void MixRoom::prefetch_payloads() const {
  if (!is_mixing()) return;
  const Tick tick = room_.schedule.get_next_tick();
  for (const size_t index : room_.announced.get_occupied_seats()) {
    if (const MemberSession* session = table_.seats[index].session.get())
      room_.thread.payloads.prefetch_payload(session->get_live_frame(tick).payload);
  }
}

void MixRoom::prefetch_outputs() const {
  const Tick tick = room_.schedule.get_next_tick();
  for (const size_t index : room_.announced.get_occupied_seats()) {
    const MemberSession* session = table_.seats[index].session.get();
    if (session == nullptr) continue;
    constexpr size_t kTypicalOverheadBytes = 48;
    const size_t mix_count = session->requests_repeats ? 2 : 1;
    session->prefetch_header();
    session->link.prefetch_keys(kTypicalOverheadBytes + mix_count * kNominalPayloadBytes);
    session->prefetch_tick(tick);
    deadline_controller_.prefetch_seat(index);
    const auto& previous_mix = session->sent_mixes[(tick - 1) % session->sent_mixes.size()];
    if (session->requests_repeats) room_.thread.payloads.prefetch_payload(previous_mix.payload);
    deadline_controller_.prefetch_update(index);
  }
}

}  // namespace cuckoo::mixer
