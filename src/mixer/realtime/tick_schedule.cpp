#include "mixer/realtime/tick_schedule.h"

#include <algorithm>

namespace cuckoo::mixer {
namespace {

/// Bounds the pause between two mixes, which clients would otherwise take for a failure.
constexpr Duration kMaxDeadlineStep = 10ms;
/// A room that has long had no members handles one tick in this many.
constexpr Tick kIdleTickStride = 50;

}  // namespace

void TickSchedule::inherit_deadline(Duration deadline) {
  if (is_mixing_) return;
  deadline_ = deadline;
  has_inherited_deadline_ = true;
}

void TickSchedule::start_mixing(RoomTime now) {
  is_mixing_ = true;
  // The delays of an earlier backup may be long out of date.
  for (size_t index = 0; index < kMaxSeats; ++index) {
    reset_delays(index);
    if (table_.seats[index].session) table_.seats[index].session->reset_base_delay();
  }
  if (has_inherited_deadline_) deadline_controller_.set_deadline(deadline_);
  next_tick_ = std::max(next_tick_, get_tick_at(now - deadline_));
  // Events that a member got from a coordinator cannot be relayed. The claim fetches them.
  const bool is_behind = std::ranges::any_of(table_.seats, [this](const RoomSeat& seat) {
    return seat.session && seat.session->applied_sequence > announced_.get_view().sequence;
  });
  skip_ticks(is_behind ? 1 : 0);
}

void TickSchedule::advance_tick() {
  skip_ticks(1);
  deadline_ = std::clamp(deadline_controller_.advance_tick(), deadline_ - kMaxDeadlineStep,
                         deadline_ + kMaxDeadlineStep);
}

void TickSchedule::skip_ticks(Tick tick_count) {
  next_tick_ += tick_count;
  find_awaited_seats();
}

void TickSchedule::finish_empty_tick() {
  if (empty_tick_count_ == kEmptyTicksBeforeIdle) return skip_ticks(kIdleTickStride);
  ++empty_tick_count_;
  advance_tick();
}

void TickSchedule::find_awaited_seats() {
  SeatSet awaited_seats;
  // A singer who is not capturing counts too, because its first frame can arrive at any time.
  for (const size_t index : announced_.get_audible_seats()) {
    const MemberSession* session = table_.seats[index].session.get();
    if (session == nullptr || session->get_live_frame(next_tick_).tick != next_tick_)
      awaited_seats.insert(index);
  }
  awaited_seats_ = awaited_seats;
}

}  // namespace cuckoo::mixer
