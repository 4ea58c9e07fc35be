#include "cluster/call_window.h"

#include <algorithm>

namespace cuckoo::cluster {
namespace {

constexpr size_t kMinWindowSize = 4;
/// Up to this latency, commands apply in time, and a call that has waited for a permit is answered.
constexpr Duration kMaxUncongestedLatency = 400ms;
constexpr double kMinLatencyGrowth = 1.1;

}  // namespace

CallWindow::Attempt CallWindow::start_attempt() {
  ++pending_attempt_count_;
  return {scheduler_.now(), last_latency_};
}

void CallWindow::finish_attempt(const Attempt& attempt, bool is_answered, bool is_queue_shared) {
  const Time now = scheduler_.now();
  const Duration latency = now - attempt.start_time;
  const bool is_rising = is_queue_shared && latency > kMaxUncongestedLatency &&
                         latency > kMinLatencyGrowth * attempt.previous_latency;
  size_t size = get_size();
  if (!is_answered) {
    size /= 2;
  } else if (!is_rising) {
    ++size;
  } else if (attempt.start_time > last_decrease_time_) {
    // Once per round trip, because earlier attempts do not show the last decrease's effect.
    size = std::min(size / 2, pending_attempt_count_);
    last_decrease_time_ = now;
  }
  --pending_attempt_count_;
  if (is_answered) last_latency_ = latency;
  permits_.set_permit_count(std::clamp(size, is_queue_shared ? 1 : kMinWindowSize, kMaxSize));
}

}  // namespace cuckoo::cluster
