#include "platform/server/scheduling.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <thread>

namespace cuckoo::platform {
namespace {

TEST(SleepDeficitTest, ToleratesABurstButNotSustainedSaturation) {
  SleepDeficit deficit;
  for (int burst = 0; burst < 3; ++burst) {
    EXPECT_FALSE(deficit.record_window(25ms));
    EXPECT_FALSE(deficit.record_window(0ms));
    EXPECT_FALSE(deficit.record_window(0ms));
  }
  EXPECT_TRUE(deficit.record_window(0ms));
  EXPECT_TRUE(deficit.record_window(5ms));
  EXPECT_FALSE(deficit.record_window(12ms));
}

long count_voluntary_switches() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw;
}

TEST(ThreadedRealTimePolicyTest, MakesASaturatedThreadSleepAndKeepsItsPolicy) {
  const std::jthread thread([] {
    RealTimePolicy policy;
    const long expected_count = count_voluntary_switches() + (policy.is_permitted() ? 20 : 0);
    while (count_voluntary_switches() < expected_count && read_cpu_time() < 10s) {
      const Duration batch_end = read_cpu_time() + 2ms;
      while (read_cpu_time() < batch_end) continue;
      policy.sleep_until(Time());
    }
    EXPECT_GE(count_voluntary_switches(), expected_count);
    EXPECT_EQ(sched_getscheduler(0), policy.is_permitted() ? SCHED_FIFO : SCHED_OTHER);
  });
}

TEST(ThreadedRealTimePolicyTest, MakesAThreadSleepThatIsSaturatedBecauseItIsKeptOffItsCore) {
  const std::jthread thread([] {
    RealTimePolicy policy;
    const long expected_count = policy.is_permitted() ? 5 : 0;
    long forced_sleep_count = 0;
    for (int batch = 0; batch < 2000 && forced_sleep_count < expected_count; ++batch) {
      // To the policy, this is time that the host takes.
      std::this_thread::sleep_for(5ms);
      const long previous_count = count_voluntary_switches();
      policy.sleep_until(Time());
      forced_sleep_count += count_voluntary_switches() - previous_count;
    }
    EXPECT_GE(forced_sleep_count, expected_count);
  });
}

TEST(ThreadedRealTimePolicyTest, OtherThreadsKeepTheirPriorityIfRealTimeIsPermitted) {
  bool is_permitted = false;
  std::jthread([&] { is_permitted = RealTimePolicy().is_permitted(); }).join();
  const std::jthread thread([&] {
    const int initial_nice = getpriority(PRIO_PROCESS, 0);
    const int initial_policy = sched_getscheduler(0);
    lower_thread_priority();
    EXPECT_EQ(sched_getscheduler(0), is_permitted ? initial_policy : SCHED_BATCH);
    EXPECT_EQ(getpriority(PRIO_PROCESS, 0),
              is_permitted ? initial_nice : std::min(initial_nice + 10, 19));
  });
}

}  // namespace
}  // namespace cuckoo::platform
