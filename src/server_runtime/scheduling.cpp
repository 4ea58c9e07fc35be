#include "server_runtime/scheduling.h"

#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "common/check.h"

namespace cuckoo::server_runtime {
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

void minimize_wakeup_latency() {
  prctl(PR_SET_TIMERSLACK, 1UL);
  request_time_slice(100us);
}

// Not SCHED_IDLE, under which any busy process would starve lease renewals and saving.
void lower_thread_priority() {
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

}  // namespace cuckoo::server_runtime
