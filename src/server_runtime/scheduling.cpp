#include "server_runtime/scheduling.h"

#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <sys/syscall.h>

#include "common/check.h"
#include "server_runtime/io_experiment.h"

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

static void set_scheduling(uint32_t policy, int nice_increment, uint64_t slice_us) {
  struct {
    uint32_t size, policy;
    uint64_t flags;
    int32_t nice;
    uint32_t priority;
    uint64_t runtime, deadline, period;
  } attributes{48, policy, 0, getpriority(PRIO_PROCESS, 0) + nice_increment, 0, slice_us * 1000};
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

void minimize_wakeup_latency() {
  prctl(PR_SET_TIMERSLACK, 1UL);
  set_scheduling(SCHED_OTHER, 0, kMixSliceUs);
}

void lower_thread_priority() {
  const int choices[][2] = {
      {SCHED_BATCH, 10}, {SCHED_OTHER, 0}, {SCHED_IDLE, 0}, {SCHED_BATCH, 19}, {SCHED_OTHER, 10}};
  set_scheduling(choices[kControlPriority][0], choices[kControlPriority][1], kControlSliceUs);
}

Duration read_cpu_time(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace cuckoo::server_runtime
