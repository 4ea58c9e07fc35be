#include "mixer/realtime/overload_detector.h"

#include <algorithm>
#include <utility>

#include "base/frame.h"

namespace cuckoo::mixer {
namespace {

constexpr Duration kSkipDelay = 20ms;
constexpr Duration kOverloadDelay = 50ms;
/// The share of rooms that are handed over rises from none to all between these overload times.
constexpr Duration kSheddingStart = 50ms;
constexpr Duration kSheddingEnd = 350ms;
constexpr Duration kMaxOverloadTime = 1s;
/// A severe overload counts several times, and so sheds rooms sooner.
constexpr Duration kLatenessPerWeight = 10ms;
constexpr int kMaxWeight = 4;
/// One that skips no tick yet needs to shed only a few rooms.
constexpr int kMildOverloadDivisor = 5;
constexpr int kDecayDivisor = 4;

}  // namespace

void OverloadDetector::record_work(Time now, Time deadline) {
  const Duration interval = now - std::exchange(last_poll_time_, now);
  const bool was_behind = std::exchange(is_behind_, now > deadline + kLateMixThreshold);
  behind_time_ = was_behind && is_behind_ ? behind_time_ + interval : Duration();
  if (!is_overloaded()) {
    overload_time_ = std::max(overload_time_ - interval / kDecayDivisor, Duration());
    return;
  }
  const Duration lateness = now - deadline;
  const Duration elapsed = std::min(interval, behind_time_ - kOverloadDelay);
  overload_time_ += lateness < kFrameDuration
                        ? elapsed / kMildOverloadDivisor
                        : elapsed * std::min<int64_t>(lateness / kLatenessPerWeight, kMaxWeight);
  overload_time_ = std::min(overload_time_, kMaxOverloadTime);
}

bool OverloadDetector::skips_backlog() const { return behind_time_ > kSkipDelay; }

bool OverloadDetector::is_overloaded() const { return behind_time_ > kOverloadDelay; }

bool OverloadDetector::sheds_room(RoomId room_id) const {
  constexpr int64_t kStepCount = 64;
  const auto step = static_cast<int64_t>(room_id % kStepCount);
  return overload_time_ > kSheddingStart + (kSheddingEnd - kSheddingStart) / kStepCount * step;
}

}  // namespace cuckoo::mixer
