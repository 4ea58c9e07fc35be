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
  static constexpr Duration kWindow = 100ms;

  /// Returns true if the thread is saturated. A stall lengthens a window, which still counts as
  /// one.
  bool record_window(Duration sleep_time);

 private:
  Duration deficit_{};
};

/// Runs a periodic thread under SCHED_FIFO if the process may (RLIMIT_RTPRIO or CAP_SYS_NICE), and
/// otherwise with the lowest wake-up latency of the normal policy. A saturated real-time thread is
/// made to sleep briefly at every call, and yields up to two fifths of the time to the threads that
/// wait for its core, so that commands and saving go on. Only the constructing thread may use it.
class RealTimePolicy {
 public:
  RealTimePolicy();

  void sleep_until(Time wake_time);
  [[nodiscard]] bool is_permitted() const { return is_permitted_; }

 private:
  const bool is_permitted_;
  bool is_saturated_ = false;
  Time window_start_;
  Duration window_sleep_time_{};
  Duration window_yield_time_{};
  SleepDeficit sleep_deficit_;
};

/// Makes the calling thread give way to threads with a RealTimePolicy on its core. Only if the
/// real-time policy is not permitted does that lower its priority, which is irreversible and
/// inherited by the threads that it starts later.
void lower_thread_priority();

Duration read_cpu_time(clockid_t clock = CLOCK_THREAD_CPUTIME_ID);

}  // namespace cuckoo::platform
