#include "mixer/admission/seat_cost_meter.h"

#include <gtest/gtest.h>

namespace cuckoo::mixer {
namespace {

class SeatCostMeterTest : public testing::Test {
 protected:
  static constexpr int kCalibratedSeatLimit = 740;

  /// Returns the seat limit after `second_count` seconds, each of which takes `busy_time`.
  int run_thread(int seat_count, Duration busy_time, int second_count = 5) {
    sample.used_seat_count = seat_count;
    for (int second = 0; second < second_count; ++second) {
      sample.time += 1s;
      sample.busy_time += busy_time;
      meter.add_sample(sample);
    }
    return meter.get_seat_limit();
  }

  SeatCostMeter meter{kCalibratedSeatLimit, 1};
  SeatCostMeter::Sample sample;
};

TEST_F(SeatCostMeterTest, SeatsWithinTheirPriceKeepTheCalibratedLimit) {
  EXPECT_EQ(run_thread(600, 570ms), kCalibratedSeatLimit);
  EXPECT_EQ(run_thread(740, 790ms), kCalibratedSeatLimit);
}

TEST_F(SeatCostMeterTest, TheWakeUpsOfFewSeatsKeepTheCalibratedLimit) {
  EXPECT_EQ(run_thread(30, 200ms), kCalibratedSeatLimit);
}

TEST_F(SeatCostMeterTest, CostlySeatsLowerTheLimitUntilTheyAreCheapAgain) {
  EXPECT_NEAR(run_thread(250, 460ms), 500, 1);
  EXPECT_NEAR(run_thread(500, 800ms), 500, 1);
  EXPECT_NEAR(run_thread(625, 970ms), 500, 1);
  EXPECT_EQ(run_thread(625, 600ms, 2), kCalibratedSeatLimit);
}

TEST_F(SeatCostMeterTest, TheLimitFallsBeforeARampFillsHalfOfIt) {
  // Each seat takes 0.28% of the core, so 243 seats fit.
  int seat_count = 0;
  while (run_thread(seat_count, 120ms + seat_count * 2800us, 1) >= 2 * (seat_count + 12))
    seat_count += 12;
  EXPECT_EQ(seat_count, 120);
}

TEST_F(SeatCostMeterTest, ABurstOfOneSecondKeepsTheLimit) {
  run_thread(600, 550ms);
  EXPECT_EQ(run_thread(600, 1s, 1), kCalibratedSeatLimit);
}

TEST_F(SeatCostMeterTest, AFloodAtAnEmptyThreadLeavesItSeats) {
  EXPECT_NEAR(run_thread(0, 500ms), 93, 1);
  EXPECT_EQ(run_thread(0, 1s), 0);
}

TEST_F(SeatCostMeterTest, ACpuQuotaScalesTheLoad) {
  meter = SeatCostMeter(kCalibratedSeatLimit, 0.5);
  EXPECT_NEAR(run_thread(250, 230ms), 500, 1);
}

}  // namespace
}  // namespace cuckoo::mixer
