#include "mixer/realtime/overload_detector.h"

#include <gtest/gtest.h>

#include "base/frame.h"

namespace cuckoo::mixer {
namespace {

class OverloadDetectorTest : public testing::Test {
 protected:
  void poll_for(Duration duration, Duration lateness) {
    for (const Time end = now_ + duration; now_ < end; now_ += 1ms)
      detector_.record_work(now_, now_ - lateness);
  }

  Time now_{1h};
  OverloadDetector detector_{1};
};

TEST_F(OverloadDetectorTest, IgnoresAStallFromWhichTheThreadCatchesUp) {
  poll_for(1s, 0ms);
  now_ += 500ms;
  poll_for(15ms, 500ms);
  EXPECT_FALSE(detector_.is_overloaded());
  EXPECT_FALSE(detector_.is_saturated(false));
}

TEST_F(OverloadDetectorTest, ReportsAThreadThatStaysBehindAndItsRecovery) {
  poll_for(30ms, 10ms);
  EXPECT_FALSE(detector_.is_overloaded());
  poll_for(50ms, 10ms);
  EXPECT_TRUE(detector_.is_overloaded());
  poll_for(1s, 10ms);

  poll_for(200ms, 0ms);
  EXPECT_FALSE(detector_.is_overloaded());
  EXPECT_TRUE(detector_.was_just_overloaded());
  poll_for(60ms, 0ms);
  EXPECT_FALSE(detector_.was_just_overloaded());
}

TEST_F(OverloadDetectorTest, RecurringStallsButNotOneLongStallMakeAThreadShortOfCpu) {
  const auto run_and_stall = [&](Duration run_time, Duration stall) {
    for (const Time end = now_ + run_time; now_ < end; now_ += 1ms)
      detector_.record_poll(now_, now_ + 1ms);
    now_ += stall;
    detector_.record_poll(now_, now_);
    return detector_.is_short_of_cpu();
  };
  EXPECT_FALSE(run_and_stall(1s, 250ms));
  for (int count = 0; count < 100; ++count) ASSERT_FALSE(run_and_stall(190ms, 10ms));
  for (int count = 0; count < 1000; ++count)
    ASSERT_FALSE(run_and_stall(0ms, 4ms)) << "its own work";
  for (int count = 0; count < 6; ++count) run_and_stall(60ms, 20ms);
  EXPECT_TRUE(detector_.is_short_of_cpu());
  for (int count = 0; count < 100; ++count) run_and_stall(60ms, 20ms);
  EXPECT_FALSE(run_and_stall(2s, 0ms));
}

TEST_F(OverloadDetectorTest, AThreadAtItsSeatLimitKeepsItsRoomsButAcceptsNoOther) {
  detector_.record_opened_channel();
  EXPECT_TRUE(detector_.is_saturated(false));
  EXPECT_FALSE(detector_.is_saturated(true));
  detector_.record_closed_channel();
  EXPECT_FALSE(detector_.is_saturated(false));
}

TEST(OverloadDetectorLimitTest, OnlyTheRoomsOfAFailedPrimaryMayPassTheSeatLimit) {
  OverloadDetector detector(800);
  detector.record_opened_channel(800 + kMaxSeats);
  EXPECT_TRUE(detector.is_saturated(false));
  EXPECT_FALSE(detector.is_saturated(false, true));
  detector.record_opened_channel(800 / 16);
  EXPECT_TRUE(detector.is_saturated(false, true));
}

}  // namespace
}  // namespace cuckoo::mixer
