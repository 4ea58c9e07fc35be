#include "harness/checker/room_clock.h"

#include <gtest/gtest.h>

namespace cuckoo::checker {
namespace {

TEST(RoomClockMapTest, FollowsADriftingClockBetweenDistantSamples) {
  // The mixer's clock is 100 ppm slow.
  const RoomClockMap clock({{1, Duration(10s).count(), 10s}, {1, Duration(50s).count(), 50004ms}});
  EXPECT_NEAR(to_milliseconds(clock.get_true_time(RoomTime(11s), 1)), 11000.1, 0.01);
  EXPECT_NEAR(to_milliseconds(clock.get_true_time(RoomTime(49s), 1)), 49003.9, 0.01);
  EXPECT_NEAR(to_milliseconds(clock.get_true_time(RoomTime(60s), 1)), 60004, 0.01);
}

}  // namespace
}  // namespace cuckoo::checker
