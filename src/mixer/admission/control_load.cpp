#include "mixer/admission/control_load.h"

#include <algorithm>

namespace cuckoo::mixer {
namespace {

constexpr Duration kSampleInterval = 100ms;
constexpr int kAveragedSampleCount = 10;
/// The rest is for bursts and takeovers.
constexpr double kMaxCoreShare = 0.8;
/// A command waits for the thread about four times.
constexpr Duration kMaxTimerDelay = 40ms;
/// Below this, the host delays the thread, and fewer rooms would not help.
constexpr double kMinSaturatedCoreShare = 0.1;

}  // namespace

ControlLoad::ControlLoad(Scheduler& scheduler, std::function<Duration()> read_cpu_time) {
  if (read_cpu_time) sample_load(scheduler, std::move(read_cpu_time));
}

bool ControlLoad::is_saturated() const {
  return core_share_ > kMaxCoreShare ||
         (core_share_ > kMinSaturatedCoreShare && timer_delay_ > kMaxTimerDelay);
}

Detached ControlLoad::sample_load(Scheduler& scheduler, std::function<Duration()> read_cpu_time) {
  while (true) {
    const Time start_time = scheduler.now();
    const Duration start_cpu_time = read_cpu_time();
    co_await scheduler.sleep_for(kSampleInterval);
    const Duration elapsed = scheduler.now() - start_time;
    const double core_share = to_seconds(read_cpu_time() - start_cpu_time) / to_seconds(elapsed);
    core_share_ += (core_share - core_share_) / kAveragedSampleCount;
    // The bound keeps one pause of the process from counting as saturation.
    const Duration delay = std::min(elapsed - kSampleInterval, 4 * kMaxTimerDelay);
    timer_delay_ += (delay - timer_delay_) / kAveragedSampleCount;
  }
}

}  // namespace cuckoo::mixer
