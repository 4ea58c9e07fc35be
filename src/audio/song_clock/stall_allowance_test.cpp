#include "audio/song_clock/stall_allowance.h"

#include <gtest/gtest.h>

namespace cuckoo::song_clock {
namespace {

TEST(StallAllowanceTest, IgnoresOneStallAndFollowsRecurringOnesFor3Seconds) {
  StallAllowance allowance;
  Tick tick = 1006;
  for (const Duration lateness : {100ms, 80ms, 60ms, 40ms, 20ms})
    allowance.record_mix(tick++, lateness);
  EXPECT_EQ(allowance.get_allowance(), 0ms);
  for (; tick < 1300; ++tick) allowance.record_mix(tick, tick % 5 == 0 ? 12ms : 0ms);
  EXPECT_EQ(allowance.get_allowance(), 12ms);
  for (; tick < 1450; ++tick) allowance.record_mix(tick, 1ms);
  EXPECT_EQ(allowance.get_allowance(), 0ms);
}

TEST(StallAllowanceTest, CoversTheLongestOfFrequentStallsUnlessTheLinkHasSlack) {
  StallAllowance allowance;
  allowance.record_mix(1000, 25ms);
  for (Tick tick = 1001; tick < 1100; ++tick)
    allowance.record_mix(tick, tick % 5 == 0 ? 12ms : 0ms);
  EXPECT_EQ(allowance.get_allowance(2ms), 23ms);
  EXPECT_EQ(allowance.get_allowance(20ms), 12ms);
}

}  // namespace
}  // namespace cuckoo::song_clock
