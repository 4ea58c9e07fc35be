#include "mixer/commands/background_writes.h"

#include <algorithm>

namespace cuckoo::mixer {
namespace {

/// The largest change of the window's size by one write. With more, the latency overshoots.
constexpr double kWindowGain = 0.5;

}  // namespace

Future<> BackgroundWrites::run_write(Kind kind, std::function<Future<bool>()> start_write) {
  const Time deadline = scheduler_.now() + get_max_delay(kind);
  resize_window(0);
  const bool has_permit =
      co_await window_.acquire_permit(get_max_delay(kind), static_cast<int>(kind));
  const Time start_time = scheduler_.now();
  if (has_permit) co_await pacer_.wait_for_spare_turn(deadline - start_time);
  const bool has_committed = co_await start_write();
  if (!has_permit) co_return Unit();
  const double margin = 1 - to_seconds(scheduler_.now() - start_time) / to_seconds(kTargetLatency);
  resize_window(kWindowGain * std::clamp(margin, -1.0, has_committed ? 1.0 : 0.0));
  window_.release_permit();
  co_return Unit();
}

void BackgroundWrites::resize_window(double change) {
  const size_t min_size =
      kMinClusterWindow / std::clamp<size_t>(count_mixers_(), 1, kMinClusterWindow);
  // The size that one wave has reached says nothing about the next.
  window_size_ = window_.get_waiter_count() == 0 ? 0 : window_size_ + change;
  window_size_ = std::max(window_size_, static_cast<double>(min_size));
  window_.set_permit_count(static_cast<size_t>(window_size_));
}

}  // namespace cuckoo::mixer
