#include "client/session/congestion_controller.h"

#include <gtest/gtest.h>

#include "tests/known_issue.h"

namespace cuckoo::session {
namespace {

class CongestionControllerTest : public testing::Test {
 protected:
  static constexpr double kSingleCopyRate = 12'300;

  /// One packet per 20 ms, whatever the rate limit.
  void deliver_packets(Duration duration, Duration delay, size_t byte_count,
                       int lost_byte_count = 0) {
    for (const Time end = now + duration; now < end; now += 20ms) {
      controller.record_delivery(byte_count, lost_byte_count);
      controller.record_round_trip(2 * delay);
      controller.record_transit(now, now.time_since_epoch() - delay, now.time_since_epoch());
    }
  }

  CongestionController controller{kSingleCopyRate, 6000};
  Time now;
};

TEST_F(CongestionControllerTest, AcceptsALongerRouteAlthoughASecondStreamIgnoresTheLimit) {
  deliver_packets(2s, 30ms, 492);
  deliver_packets(5s, 80ms, 492);
  EXPECT_FALSE(controller.is_delayed(now));
  EXPECT_EQ(controller.get_rate_limit(), std::nullopt);
}

TEST_F(CongestionControllerTest, ABurstOfLossOnALongerRouteKeepsTheBitrate) {
  deliver_packets(2s, 30ms, 420);
  deliver_packets(500ms, 85ms, 420);
  deliver_packets(700ms, 85ms, 220, 40);
  deliver_packets(1s, 85ms, 246);
  EXPECT_GE(controller.get_rate_limit().value_or(kSingleCopyRate), kSingleCopyRate);
}

TEST_F(CongestionControllerTest, LastingLossOnALongerRouteCausesOneBackoff) {
  deliver_packets(2s, 30ms, 246);
  deliver_packets(3s, 130ms, 220);
  deliver_packets(1500ms, 130ms, 220, 200);
  ASSERT_EQ(controller.get_rate_limit(), std::nullopt);
  deliver_packets(1s, 130ms, 220, 200);
  const double rate_limit = controller.get_rate_limit().value_or(kSingleCopyRate);
  EXPECT_LT(rate_limit, 220 * 50);
  deliver_packets(5s, 130ms, 130, 60);
  EXPECT_GT(controller.get_rate_limit(), rate_limit);
}

// Without delay, the overflow is taken for random loss.
TEST_F(CongestionControllerTest, TheOverflowOfAQueueBelow40MsShouldLimitTheRate) {
  deliver_packets(2s, 30ms, 246);
  deliver_packets(10s, 65ms, 175, 245);
  EXPECT_KNOWN_ISSUE("MISS-73", EXPECT_TRUE(controller.get_rate_limit()));
}

}  // namespace
}  // namespace cuckoo::session
