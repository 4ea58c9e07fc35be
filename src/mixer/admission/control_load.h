#pragma once

#include <functional>

#include "base/scheduler.h"

namespace cuckoo::mixer {

/// Measures whether the control thread has time for more rooms. Seats do not show that: a room's
/// commands cost the same whatever its size. Must live as long as the event loop runs.
class ControlLoad {
 public:
  /// `read_cpu_time` returns that of the calling thread. If it is empty, the load is always 0.
  ControlLoad(Scheduler& scheduler, std::function<Duration()> read_cpu_time);

  /// True if the thread uses most of a core, or cannot get the part of one that it needs.
  [[nodiscard]] bool is_saturated() const;
  /// Both are averages over about a second.
  [[nodiscard]] double get_core_share() const { return core_share_; }
  [[nodiscard]] Duration get_timer_delay() const { return timer_delay_; }

 private:
  Detached sample_load(Scheduler& scheduler, std::function<Duration()> read_cpu_time);

  double core_share_ = 0;
  Duration timer_delay_{};
};

}  // namespace cuckoo::mixer
