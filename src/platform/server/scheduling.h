#pragma once

#include <sched.h>

#include <ctime>
#include <span>
#include <vector>

#include "base/time.h"

namespace cuckoo::platform {

/// Returns the calling thread's affinity mask, in ascending order.
std::vector<int> get_allowed_cores();

/// Restricts a thread (0: the caller), and the threads and processes that it starts later, to
/// `cores`. Does nothing if `cores` is empty.
void pin_thread(std::span<const int> cores, pid_t thread_id = 0);

/// Accumulates how far a thread falls short of sleeping 8% of the time.
class SleepDeficit {
 public:
  /// Returns true if the thread is saturated: the deficit is at its limit, and the thread used its
  /// core in this window instead of waiting for it.
  bool record_window(Duration elapsed, Duration sleep_time, Duration cpu_time);

 private:
  Duration deficit_{};
};

/// Runs a periodic thread under SCHED_FIFO if the process may (RLIMIT_RTPRIO or CAP_SYS_NICE), and
/// otherwise with the lowest wake-up latency of the normal policy. A saturated real-time thread is
/// made to sleep briefly at every call, so that it starves no other thread. Only the constructing
/// thread may use it.
class RealTimePolicy {
 public:
  RealTimePolicy();

  void sleep_until(Time wake_time);
  [[nodiscard]] bool is_permitted() const { return is_permitted_; }

 private:
  const bool is_permitted_;
  bool is_saturated_ = false;
  Time window_start_;
  Duration window_start_cpu_time_;
  Duration window_sleep_time_{};
  SleepDeficit sleep_deficit_;
};

/// Makes the calling thread give way to threads with a RealTimePolicy on its core. Only if the
/// real-time policy is not permitted does that lower its priority, which is irreversible and
/// inherited by the threads that it starts later.
void lower_thread_priority();

Duration read_cpu_time(clockid_t clock = CLOCK_THREAD_CPUTIME_ID);

}  // namespace cuckoo::platform
