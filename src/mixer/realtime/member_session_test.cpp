#include "mixer/realtime/member_session.h"

#include <gtest/gtest.h>

namespace cuckoo::mixer {
namespace {

class HeldFrameTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_EQ(count_held_frames(10ms, 100), 0); }

  int count_held_frames(Duration first_delay, int frame_count, Duration delay_step = {}) {
    int held_count = 0;
    for (int index = 0; index < frame_count; ++index)
      held_count += static_cast<int>(session.detect_held_frame(first_delay + index * delay_step));
    return held_count;
  }

  MemberSession session{MemberLink(1, {}, {}, {})};
};

TEST_F(HeldFrameTest, LongerRouteIsRecognizedWithinHalfASecond) {
  EXPECT_LE(count_held_frames(85ms, 500), 25);
}

TEST_F(HeldFrameTest, RetransmissionAndGrowingQueueStayHeld) {
  EXPECT_EQ(count_held_frames(850ms, 40, -20ms), 40);
  count_held_frames(10ms, 100);
  EXPECT_EQ(count_held_frames(50ms, 100, 4ms), 100);
}

}  // namespace
}  // namespace cuckoo::mixer
