/* A library for LD_PRELOAD that puts the wall clock STEP_S ahead once $CLOCK_STEP_FILE exists. */
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (result == 0 && clock == CLOCK_REALTIME && access(getenv("CLOCK_STEP_FILE"), F_OK) == 0)
    time->tv_sec += STEP_S;
  return result;
}
