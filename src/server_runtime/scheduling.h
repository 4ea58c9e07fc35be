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

/// Makes the calling thread run as soon after its timers as an unprivileged thread can.
void minimize_wakeup_latency();

/// Makes the calling thread give way to threads of normal priority on its core. Irreversible
/// without privileges, and inherited by the threads that it starts later.
void lower_thread_priority();

Duration read_cpu_time(clockid_t clock = CLOCK_THREAD_CPUTIME_ID);

}  // namespace cuckoo::server_runtime
