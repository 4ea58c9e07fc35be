"""One mixer's wall clock is 40 days behind, and the stores have retention_days = 30.

Trigger: rooms on that mixer record takes. All other clocks are correct.
Expected (S21): one wrong clock deletes nothing, so every take that is minutes old stays readable.
Control: the same run with a correct clock on that mixer.

Each run first records one take with every clock 40 days behind. That take has really expired, and
its deletion shows that the stores have applied the retention. Clocks are shifted by a preloaded
library, which needs a C compiler. So that the stores' periodic sweep comes sooner, their monotonic
clocks advance by 10 minutes once the takes are recorded; REAL_TIME=1 leaves that out (11 minutes).
"""

import os
import signal
import subprocess
import time

from deployment import Deployment, map_in_parallel, run_script, wait_until
from stage import Verdict

CLOCK_ERROR_S = -40 * 86400
TAKE_COUNT = 9
CLOCK_LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <time.h>
static volatile long wall_offset_s, monotonic_offset_s;
static void advance_monotonic_clock(int signal_number) { monotonic_offset_s += 600; }
__attribute__((constructor)) static void read_settings(void) {
  if (getenv("WALL_OFFSET_S")) wall_offset_s = atol(getenv("WALL_OFFSET_S"));
  signal(SIGUSR2, advance_monotonic_clock);
}
int clock_gettime(clockid_t clock, struct timespec* time) {
  static int (*next)(clockid_t, struct timespec*);
  if (!next) next = dlsym(RTLD_NEXT, "clock_gettime");
  const int result = next(clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += wall_offset_s;
  if (clock == CLOCK_MONOTONIC) time->tv_sec += monotonic_offset_s;
  return result;
}
int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                           const struct timespec* deadline) {
  static int (*next)(pthread_cond_t*, pthread_mutex_t*, clockid_t, const struct timespec*);
  if (!next) next = dlsym(RTLD_NEXT, "pthread_cond_clockwait");
  struct timespec true_deadline = *deadline;
  true_deadline.tv_sec -= clock == CLOCK_MONOTONIC ? monotonic_offset_s : wall_offset_s;
  return next(condition, mutex, clock, &true_deadline);
}
"""


def count_deleted_takes(prefix, base_port, mixer_clock_error_s):
    with Deployment(prefix, base_port, settings={"store": {"retention_days": 30}}) as cluster:
        library_path = cluster.directory / "clock.so"
        compiler_command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library_path, "-ldl"]
        subprocess.run(compiler_command, input=CLOCK_LIBRARY_SOURCE, text=True, check=True)

        def make_environment(offset_s):
            return {"LD_PRELOAD": str(library_path), "WALL_OFFSET_S": str(offset_s)}

        roles = ("store", "mixer", "coordinator")
        cluster.environments = {role: make_environment(CLOCK_ERROR_S) for role in roles}
        expired_take_id = cluster.start_cluster().record_take()
        node_ids = [node_id for role in roles for node_id in cluster.list_node_ids(role)]
        time.sleep(2)
        for node_id in node_ids:
            cluster.stop_node(node_id, signal.SIGINT)
        cluster.environments = {"mixer-1": make_environment(mixer_clock_error_s)}
        if not os.environ.get("REAL_TIME"):
            cluster.environments["store"] = make_environment(0)
        for node_id in node_ids:
            cluster.start_node(node_id)
        cluster.wait_for_nodes()

        hashes = cluster.record_takes(TAKE_COUNT)
        if not os.environ.get("REAL_TIME"):
            for node_id in cluster.list_node_ids("store"):
                cluster.processes[node_id].send_signal(signal.SIGUSR2)
        wait_until(lambda: cluster.hash_take(expired_take_id) == 404, 700, "the retention sweep")
        time.sleep(5)
        cluster.wait_for_nodes()
        results = {take_id: cluster.hash_take(take_id) for take_id in hashes}
        for take_id in hashes:
            print(
                f"error {mixer_clock_error_s} s: {take_id}: {hashes[take_id]} -> {results[take_id]}"
            )
        return sum(results[take_id] != hashes[take_id] for take_id in hashes)


def check_case(prefix, base_port):
    control_count, case_count = map_in_parallel(
        lambda arguments: count_deleted_takes(prefix, *arguments),
        [(base_port, 0), (base_port + 100, CLOCK_ERROR_S)],
    )
    figure = f"{case_count} of {TAKE_COUNT} new takes were deleted (control: {control_count})"
    return Verdict(case_count == 0, figure, control_count == 0)


if __name__ == "__main__":
    run_script(check_case, 20200)
