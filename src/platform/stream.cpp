#include "platform/stream.h"

namespace cuckoo::platform {
namespace {
constexpr int kSamplesPerIdleTimeout = 10;
}

Future<Status> Stream::write_parts(std::span<const std::string_view> parts) {
  std::string bytes;
  for (const std::string_view part : parts) bytes += part;
  return write_all(std::move(bytes));
}

void Stream::set_deadline(Time deadline) {
  idle_timer_.reset();
  schedule_check(deadline);
}

void Stream::set_idle_timeout(Duration timeout) {
  idle_timer_ = IdleTimer{timeout / kSamplesPerIdleTimeout, kSamplesPerIdleTimeout};
  schedule_check(scheduler_.now() + idle_timer_->sample_interval);
}

bool Stream::sample_send_queue() {
  IdleTimer& timer = *idle_timer_;
  const size_t byte_count = get_send_queue_bytes();
  if (std::exchange(timer.send_queue_bytes, byte_count).value_or(byte_count) != byte_count) {
    timer.remaining_sample_count = kSamplesPerIdleTimeout;
  } else if (--timer.remaining_sample_count == 0) {
    return false;
  }
  // An idle connection needs only the last sample.
  const int interval_count = byte_count == 0 ? std::exchange(timer.remaining_sample_count, 1) : 1;
  schedule_check(scheduler_.now() + interval_count * timer.sample_interval);
  return true;
}

// Timers cannot be cancelled, so a deadline that moves later reuses the pending timer.
void Stream::schedule_check(Time deadline) {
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
  if (deadline_ > timer_time) return schedule_check(deadline_);
  if (idle_timer_ && sample_send_queue()) return;
  has_timed_out_ = true;
  close();
}

}  // namespace cuckoo::platform
