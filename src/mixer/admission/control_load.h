#pragma once

#include <bitset>
#include <functional>

#include "mixer/commands/write_pacer.h"

namespace cuckoo::mixer {

/// Measures whether the control thread has time for more rooms. Seats do not show that: a room's
/// commands cost the same whatever its size. Must live as long as the event loop runs.
class ControlLoad {
 public:
  /// `read_cpu_time` returns that of the calling thread. If it is empty, the load is always 0.
  ControlLoad(Scheduler& scheduler, const WritePacer& pacer,
              std::function<Duration()> read_cpu_time);

  /// True if the thread has used most of a core, or has been behind with its work, throughout about
  /// the last second. A thread that its host stalls catches up in between.
  [[nodiscard]] bool is_saturated() const;
  /// Both are averages over about a second.
  [[nodiscard]] double get_core_share() const { return core_share_; }
  [[nodiscard]] Duration get_timer_delay() const { return timer_delay_; }

 private:
  static constexpr int kSampleCount = 10;

  Detached sample_load(Scheduler& scheduler, const WritePacer& pacer,
                       std::function<Duration()> read_cpu_time);

  double core_share_ = 0;
  Duration timer_delay_{};
  /// For each of the last samples, whether the thread had no time to spare.
  std::bitset<kSampleCount> busy_samples_;
};

}  // namespace cuckoo::mixer
