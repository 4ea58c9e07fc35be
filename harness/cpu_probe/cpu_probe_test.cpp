#include "harness/cpu_probe/cpu_probe.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <latch>

namespace cuckoo::cpu_probe {
namespace {

using std::chrono::steady_clock;

/// This process stands in for a mixer. Its thread "mix-2" stalls the probe by outranking it.
TEST(RealProcessCpuProbeTest, RecordsAStallOnTheCoreOfAMixThread) {
  const Time origin(steady_clock::now().time_since_epoch());
  const int core = sched_getcpu();
  std::latch is_pinned(1);
  std::latch is_probed(1);
  bool is_real_time_permitted = false;
  std::jthread mix_thread([&] {
    pthread_setname_np(pthread_self(), "mix-2");
    cpu_set_t cores{};
    CPU_SET(core, &cores);
    sched_setaffinity(0, sizeof(cores), &cores);
    is_pinned.count_down();
    is_probed.wait();
    const sched_param parameters{.sched_priority = 20};
    is_real_time_permitted = sched_setscheduler(0, SCHED_FIFO, &parameters) == 0;
    for (const auto end_time = steady_clock::now() + 30ms; steady_clock::now() < end_time;) {
    }
  });
  is_pinned.wait();
  std::deque<CpuProbe> probes;
  start_probes(probes, getpid(), "mixer-0", 7500);
  std::this_thread::sleep_for(500ms);
  is_probed.count_down();
  mix_thread.join();

  const std::vector<history::CpuProbeRecord> records = stop_probes(probes, origin);
  ASSERT_EQ(records.size(), 1);
  EXPECT_EQ(records[0].media_port, 7502);
  EXPECT_EQ(records[0].core, core);
  if (!is_real_time_permitted) GTEST_SKIP() << "SCHED_FIFO at priority 20 is not permitted";
  EXPECT_GT(records[0].priority, records[0].mixer_priority);
  EXPECT_TRUE(std::ranges::any_of(records[0].stalls, [](history::Interval stall) {
    return stall.end > 530ms && stall.end - stall.start >= 27ms;
  }));
}

}  // namespace
}  // namespace cuckoo::cpu_probe
