#include "mixer/realtime/overload_detector.h"

#include <gtest/gtest.h>

namespace cuckoo::mixer {
namespace {

class OverloadDetectorTest : public testing::Test {
 protected:
  static constexpr int kRoomCount = 128;

  void poll_for(Duration duration, Duration lateness) {
    for (const Time end = now_ + duration; now_ < end; now_ += 1ms)
      detector_.record_work(now_, now_ - lateness);
  }

  [[nodiscard]] int count_shed_rooms() const {
    int count = 0;
    for (RoomId room_id = 0; room_id < kRoomCount; ++room_id)
      count += detector_.sheds_room(room_id) ? 1 : 0;
    return count;
  }

  Time now_{1h};
  OverloadDetector detector_{1};
};

TEST_F(OverloadDetectorTest, IgnoresAStallFromWhichTheThreadCatchesUp) {
  poll_for(1s, 0ms);
  now_ += 500ms;
  poll_for(15ms, 500ms);
  EXPECT_FALSE(detector_.skips_backlog());
  EXPECT_FALSE(detector_.is_saturated());
}

TEST_F(OverloadDetectorTest, EscalatesWhileTheThreadIsBehindAndThenRecovers) {
  poll_for(30ms, 10ms);
  EXPECT_TRUE(detector_.skips_backlog());
  EXPECT_FALSE(detector_.is_overloaded());
  poll_for(50ms, 10ms);
  EXPECT_TRUE(detector_.is_overloaded());
  EXPECT_EQ(count_shed_rooms(), 0);
  poll_for(170ms, 10ms);
  EXPECT_EQ(count_shed_rooms(), 0);
  poll_for(80ms, 20ms);
  EXPECT_NEAR(count_shed_rooms(), kRoomCount * 0.5, 2);

  poll_for(700ms, 0ms);
  EXPECT_FALSE(detector_.is_overloaded());
  EXPECT_EQ(count_shed_rooms(), 0);
  EXPECT_TRUE(detector_.is_saturated());
  poll_for(200ms, 0ms);
  EXPECT_FALSE(detector_.is_saturated());
}

TEST_F(OverloadDetectorTest, AThreadAtItsSeatLimitAcceptsNoShedRoom) {
  detector_.record_opened_channel();
  EXPECT_TRUE(detector_.is_saturated());
  detector_.record_closed_channel();
  EXPECT_FALSE(detector_.is_saturated());
}

}  // namespace
}  // namespace cuckoo::mixer
