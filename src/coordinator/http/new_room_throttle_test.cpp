#include "coordinator/http/new_room_throttle.h"

#include <gtest/gtest.h>

namespace cuckoo::coordinator {
namespace {

class NewRoomThrottleTest : public testing::Test {
 protected:
  /// Offers 1,000 rooms in one second.
  int count_admitted_rooms() {
    int count = 0;
    for (const Time end_time = now + 1s; now < end_time; now += 1ms)
      count += throttle.try_admit(now);
    return count;
  }

  Time now;
  NewRoomThrottle throttle;
};

TEST_F(NewRoomThrottleTest, LimitsTheRateOnlyForSomeSecondsAfterABacklog) {
  EXPECT_EQ(count_admitted_rooms(), 1000);
  throttle.record_backlog(now);
  EXPECT_NEAR(count_admitted_rooms(), 80, 5);
  now += 8s;
  EXPECT_EQ(count_admitted_rooms(), 1000);
}

TEST_F(NewRoomThrottleTest, RepeatedBacklogsLowerTheRateToItsMinimum) {
  for (int index = 0; index < 20; ++index) throttle.record_backlog(now += 300ms);
  EXPECT_NEAR(count_admitted_rooms(), 27, 2);
}

}  // namespace
}  // namespace cuckoo::coordinator
