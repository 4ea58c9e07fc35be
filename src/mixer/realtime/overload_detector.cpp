#include "mixer/realtime/overload_detector.h"

#include <algorithm>
#include <utility>

#include "mixer/realtime/failover_timing.h"

namespace cuckoo::mixer {
namespace {

constexpr Duration kOverloadDelay = 50ms;
constexpr int kToleratedStallDivisor = 10;
/// One long stall says little about the CPU time that the thread will get.
constexpr Duration kMaxCountedStall = 30ms;
constexpr Duration kMaxExcessStallTime = 2 * kMaxCountedStall;
constexpr Duration kStallSharePeriod = 2s;

}  // namespace

void OverloadDetector::record_work(Time now, Time deadline) {
  const Duration interval = now - std::exchange(last_work_time_, now);
  const bool was_behind = std::exchange(is_behind_, now > deadline + kLateMixThreshold);
  behind_time_ = was_behind && is_behind_ ? behind_time_ + interval : Duration();
  overload_time_ += is_overloaded() ? std::min(interval, behind_time_ - kOverloadDelay) : -interval;
  overload_time_ = std::clamp(overload_time_, Duration(), kMaxStall);
}

void OverloadDetector::record_poll(Time now, Time next_poll_time) {
  const Duration interval = now - std::exchange(last_poll_time_, now);
  const Duration tolerated_time = interval / kToleratedStallDivisor;
  stall_share_ += (to_seconds(get_stall(now)) - stall_share_ * to_seconds(interval)) /
                  to_seconds(std::max(kStallSharePeriod, 4 * interval));
  excess_stall_time_ =
      std::clamp(excess_stall_time_ + std::min(get_stall(now), kMaxCountedStall) - tolerated_time,
                 Duration(), 4 * kMaxExcessStallTime);
  planned_poll_time_ = next_poll_time;
}

bool OverloadDetector::is_catching_up(Time arrival_time) const {
  return is_behind_ || was_just_overloaded() || get_stall(arrival_time) > kFrameDuration ||
         arrival_time < last_poll_time_ - kFrameDuration;
}

bool OverloadDetector::is_short_of_cpu() const { return excess_stall_time_ > kMaxExcessStallTime; }

bool OverloadDetector::is_overloaded() const { return behind_time_ > kOverloadDelay; }

}  // namespace cuckoo::mixer
