#include "platform/stream.h"

namespace cuckoo::platform {

// Timers cannot be cancelled, so a deadline that moves later reuses the pending timer.
void Stream::set_deadline(Time deadline) {
  deadline_ = deadline;
  if (deadline >= timer_time_) return;
  timer_time_ = deadline;
  scheduler_.schedule_at(deadline, [weak_stream = weak_from_this(), deadline] {
    if (const StreamPointer stream = weak_stream.lock()) stream->check_deadline(deadline);
  });
}

void Stream::check_deadline(Time timer_time) {
  if (timer_time != timer_time_) return;
  timer_time_ = Time::max();
  if (deadline_ > timer_time) return set_deadline(deadline_);
  has_timed_out_ = true;
  close();
}

}  // namespace cuckoo::platform
