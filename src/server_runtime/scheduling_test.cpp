#include "server_runtime/scheduling.h"

#include <gtest/gtest.h>

#include <thread>

#include "runtime/event_loop.h"

namespace cuckoo::server_runtime {
namespace {

/// Sleeps for `sleep_time` repeatedly, until the thread has `expected_policy` or 5 s have passed.
int wait_for_policy(RealTimePolicy& policy, Duration sleep_time, int expected_policy) {
  const Time deadline = runtime::read_monotonic_clock() + 5s;
  while (sched_getscheduler(0) != expected_policy && runtime::read_monotonic_clock() < deadline) {
    policy.sleep_until(runtime::read_monotonic_clock() + sleep_time);
  }
  return sched_getscheduler(0);
}

TEST(ThreadedRealTimePolicyTest, IsRealTimeOnlyWhileTheThreadSleeps) {
  const std::jthread thread([] {
    RealTimePolicy policy;
    const int preferred_policy = policy.is_permitted() ? SCHED_FIFO : SCHED_OTHER;
    EXPECT_EQ(sched_getscheduler(0), preferred_policy);
    EXPECT_EQ(wait_for_policy(policy, 0ms, SCHED_OTHER), SCHED_OTHER);
    EXPECT_EQ(wait_for_policy(policy, 50ms, preferred_policy), preferred_policy);
  });
}

TEST(ThreadedRealTimePolicyTest, KeepsItsPolicyWhileKeptOffItsCore) {
  const std::jthread thread([] {
    RealTimePolicy policy;
    for (int window = 0; window < 3; ++window) {
      std::this_thread::sleep_for(110ms);
      policy.sleep_until(Time());
      EXPECT_EQ(sched_getscheduler(0), policy.is_permitted() ? SCHED_FIFO : SCHED_OTHER);
    }
  });
}

}  // namespace
}  // namespace cuckoo::server_runtime
