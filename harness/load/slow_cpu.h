#pragma once

#include <utility>

#include "base/frame.h"

namespace cuckoo::load {

/// The CPU time that a slow_cpu fault adds to one mix thread, real or simulated. It is charged per
/// datagram, so the thread recovers as it skips mixes or loses rooms.
class SlowCpu {
 public:
  /// Call at each poll. With the traffic of the second before the fault, the added time is
  /// `cpu_load` cores. 0 means no fault.
  void set_load(Time now, double cpu_load) {
    cpu_load_ = cpu_load;
    if (cpu_load == 0 && now - period_start_ < 1s) return;
    const Duration period = now - std::exchange(period_start_, now);
    const int64_t work = std::exchange(period_work_, 0);
    if (cpu_load == 0) time_per_work_ = work > 0 ? period / work : Duration();
  }

  /// These return the added time. A datagram that holds a mix costs its decoding and encoding too.
  Duration charge_receive() { return charge_work(1); }
  Duration charge_send(size_t datagram_size) {
    constexpr int kMixWork = 6;
    return charge_work(datagram_size > kNominalPayloadBytes ? kMixWork : 1);
  }

 private:
  Duration charge_work(int work) {
    period_work_ += work;
    return std::chrono::duration_cast<Duration>(time_per_work_ * work * cpu_load_);
  }

  double cpu_load_ = 0;
  Time period_start_;
  int64_t period_work_ = 0;
  Duration time_per_work_{};
};

}  // namespace cuckoo::load
