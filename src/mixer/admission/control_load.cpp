#include "mixer/admission/control_load.h"

#include <algorithm>

namespace cuckoo::mixer {
namespace {

constexpr Duration kSampleInterval = 100ms;
constexpr size_t kMinBusySampleCount = 8;
/// The rest is for bursts and takeovers.
constexpr double kMaxCoreShare = 0.8;
/// A command waits for the thread about four times.
constexpr Duration kMaxTimerDelay = 40ms;
/// Below this, the host delays the thread, and fewer rooms would not help.
constexpr double kMinSaturatedCoreShare = 0.1;

}  // namespace

ControlLoad::ControlLoad(Scheduler& scheduler, const WritePacer& pacer,
                         std::function<Duration()> read_cpu_time) {
  if (read_cpu_time) sample_load(scheduler, pacer, std::move(read_cpu_time));
}

bool ControlLoad::is_saturated() const { return busy_samples_.count() >= kMinBusySampleCount; }

Detached ControlLoad::sample_load(Scheduler& scheduler, const WritePacer& pacer,
                                  std::function<Duration()> read_cpu_time) {
  while (true) {
    const Time start_time = scheduler.now();
    const Duration start_cpu_time = read_cpu_time();
    co_await scheduler.sleep_for(kSampleInterval);
    const Duration elapsed = scheduler.now() - start_time;
    const double core_share = to_seconds(read_cpu_time() - start_cpu_time) / to_seconds(elapsed);
    core_share_ += (core_share - core_share_) / kSampleCount;
    // The bound keeps one pause of the process from dominating the average.
    const Duration delay = std::min(elapsed - kSampleInterval, 4 * kMaxTimerDelay);
    timer_delay_ += (delay - timer_delay_) / kSampleCount;
    // Writes are paced, so timers can be on time although commands wait.
    const bool has_backlog = pacer.get_backlog_duration() > elapsed;
    busy_samples_ <<= 1;
    busy_samples_[0] = has_backlog || core_share > kMaxCoreShare ||
                       (core_share > kMinSaturatedCoreShare && delay > kMaxTimerDelay);
  }
}

}  // namespace cuckoo::mixer
