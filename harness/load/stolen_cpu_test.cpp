#include "harness/load/stolen_cpu.h"

#include <gtest/gtest.h>

namespace cuckoo::load {
namespace {

TEST(StolenCpuTest, StallsOf5To30MsAddUpToTheFraction) {
  SeededRandom random(1);
  StolenCpuCycle total;
  for (int count = 0; count < 10'000; ++count) {
    const StolenCpuCycle cycle = draw_stolen_cpu_cycle(random, 0.25);
    ASSERT_GE(cycle.stall_time, 5ms);
    ASSERT_LE(cycle.stall_time, 30ms);
    total.run_time += cycle.run_time;
    total.stall_time += cycle.stall_time;
  }
  EXPECT_NEAR(to_seconds(total.stall_time) / to_seconds(total.run_time + total.stall_time), 0.25,
              0.01);
}

}  // namespace
}  // namespace cuckoo::load
