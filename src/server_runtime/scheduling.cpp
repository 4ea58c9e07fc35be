#include "server_runtime/scheduling.h"

#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include "common/check.h"

namespace cuckoo::server_runtime {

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

void minimize_wakeup_latency() { prctl(PR_SET_TIMERSLACK, 1UL); }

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
