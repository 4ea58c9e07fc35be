#include "platform/server/scheduling.h"

#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "base/check.h"
#include "platform/event_loop.h"

namespace cuckoo::platform {
namespace {

/// Linux 6.12 and later let a waking thread preempt one that has a longer slice. Earlier versions
/// ignore the request. Keeps the thread's policy and nice value.
void request_time_slice(Duration slice) {
  // The kernel's sched_attr, which glibc 2.36 does not declare.
  struct {
    uint32_t size, policy;
    uint64_t flags;
    int32_t nice;
    uint32_t priority;
    uint64_t runtime_ns, deadline_ns, period_ns;
  } attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) != 0) return;
  attributes.runtime_ns = slice.count();
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

/// Returns whether the calling thread now has the real-time policy.
bool request_real_time() {
  // The lowest real-time priority, below the kernel's interrupt threads.
  const sched_param real_time_parameters{.sched_priority = 1};
  if (sched_setscheduler(0, SCHED_FIFO, &real_time_parameters) == 0) return true;
  const sched_param normal_parameters{};
  sched_setscheduler(0, SCHED_OTHER, &normal_parameters);
  prctl(PR_SET_TIMERSLACK, 1UL);
  request_time_slice(100us);
  return false;
}

/// Lets the threads of the normal policy that wait for the calling real-time thread's core run for
/// a time slice. Returns at once if none waits.
void yield_core() {
  const sched_param normal_parameters{};
  sched_setscheduler(0, SCHED_OTHER, &normal_parameters);
  sched_yield();
  request_real_time();
}

}  // namespace

std::vector<int> get_allowed_cores() {
  cpu_set_t mask;
  CUCKOO_CHECK(sched_getaffinity(0, sizeof(mask), &mask) == 0);
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &mask)) cores.push_back(core);
  }
  return cores;
}

void pin_thread(std::span<const int> cores, pid_t thread_id) {
  if (cores.empty()) return;
  cpu_set_t mask;
  CPU_ZERO(&mask);
  for (const int core : cores) CPU_SET(core, &mask);
  CUCKOO_CHECK(sched_setaffinity(thread_id, sizeof(mask), &mask) == 0 || errno == ESRCH);
}

bool SleepDeficit::record_window(Duration sleep_time) {
  constexpr int kMinSleepPercent = 8;
  // Reached after 300 ms without sleep, which the queues to the control thread can absorb.
  constexpr Duration kSaturatedDeficit = 24ms;
  constexpr Duration kMaxDeficit = 32ms;
  deficit_ = std::clamp(deficit_ + kWindow * kMinSleepPercent / 100 - sleep_time, {}, kMaxDeficit);
  return deficit_ >= kSaturatedDeficit;
}

RealTimePolicy::RealTimePolicy()
    : is_permitted_(request_real_time()), window_start_(platform::read_monotonic_clock()) {}

void RealTimePolicy::sleep_until(Time wake_time) {
  constexpr int kForcedSleepPercent = 10;
  constexpr int kMaxYieldPercent = 30;
  Time now = platform::read_monotonic_clock();
  if (is_permitted_ && now - window_start_ >= SleepDeficit::kWindow) {
    is_saturated_ = sleep_deficit_.record_window(std::exchange(window_sleep_time_, {}));
    window_yield_time_ = {};
    window_start_ = now;
  }
  if (is_saturated_) {
    // A longer sleep would waste the time that no other thread needs.
    if (wake_time <= now && window_yield_time_ < (now - window_start_) * kMaxYieldPercent / 100) {
      yield_core();
      const Time yield_start = std::exchange(now, platform::read_monotonic_clock());
      window_yield_time_ += now - yield_start;
    }
    const Duration required_sleep_time = (now - window_start_) * kForcedSleepPercent / 100;
    wake_time = std::max(wake_time, now + required_sleep_time - window_sleep_time_);
  }
  if (wake_time <= now) return;
  window_sleep_time_ += wake_time - now;
  std::this_thread::sleep_until(wake_time);
}

// Not SCHED_IDLE, under which any busy process would starve lease renewals and saving.
void lower_thread_priority() {
  // Real-time threads preempt the caller anyway. A lower priority would only give its share of the
  // core to other processes.
  if (std::async(std::launch::async, request_real_time).get()) return;
  constexpr int kNiceIncrement = 10;
  const sched_param parameters{};
  sched_setscheduler(0, SCHED_BATCH, &parameters);
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + kNiceIncrement);
}

Duration read_cpu_time(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace cuckoo::platform
