#pragma once

#include <sched.h>

#include <ctime>
#include <span>
#include <vector>

#include "common/time.h"

namespace cuckoo::server_runtime {

/// Returns the calling thread's affinity mask, in ascending order.
std::vector<int> get_allowed_cores();

/// Restricts a thread (0: the caller), and the threads and processes that it starts later, to
/// `cores`. Does nothing if `cores` is empty.
void pin_thread(std::span<const int> cores, pid_t thread_id = 0);

/// Runs a periodic thread under SCHED_FIFO if the process may (RLIMIT_RTPRIO or CAP_SYS_NICE), and
/// otherwise with the lowest wake-up latency of the normal policy. A thread that sleeps less than
/// 7% of the time falls back to the normal policy meanwhile, so that it starves no other thread,
/// unless it spends that time waiting for its core. Only the constructing thread may use it.
class RealTimePolicy {
 public:
  RealTimePolicy();

  void sleep_until(Time wake_time);
  [[nodiscard]] bool is_permitted() const { return is_permitted_; }

 private:
  const bool is_permitted_;
  bool is_real_time_ = is_permitted_;
  Time window_start_;
  Duration window_start_cpu_time_;
  Duration window_sleep_time_{};
};

/// Makes the calling thread give way to threads of normal priority on its core. Irreversible
/// without privileges, and inherited by the threads that it starts later.
void lower_thread_priority();

Duration read_cpu_time(clockid_t clock = CLOCK_THREAD_CPUTIME_ID);

}  // namespace cuckoo::server_runtime
