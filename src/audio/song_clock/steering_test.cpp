#include "audio/song_clock/steering.h"

#include <gtest/gtest.h>

#include "audio/song_clock/clock_estimator.h"

namespace cuckoo::song_clock {
namespace {

class SteeringTest : public testing::Test {
 protected:
  static constexpr double kBlockSamples = 480;

  /// Returns the largest deviation of the resampling rate from 1.
  double run_blocks(double seconds, double skew_ppm) {
    double largest_deviation = 0;
    for (int block = 0; block < seconds * kSampleRate / kBlockSamples; ++block) {
      steering.update_map(input, timeline);
      const double start = steering.get_map().get_position(input.index);
      input.index += kBlockSamples;
      input.clock_position += kBlockSamples / (1 + skew_ppm * 1e-6);
      const double rate = (steering.get_map().get_position(input.index) - start) / kBlockSamples;
      largest_deviation = std::max(largest_deviation, std::abs(rate - 1));
    }
    return largest_deviation;
  }

  [[nodiscard]] double get_lead_samples() const {
    return steering.get_map().get_position(input.index) - input.clock_position;
  }

  Timeline timeline;
  SteeringInput input;
  Steering steering{input, true};
};

TEST_F(SteeringTest, DriftExcludesTheInitialErrorOfTheRoomClock) {
  timeline.append_segment({0, {1, 0, 1}});
  run_blocks(5, 60);
  input.clock_position += 150;
  run_blocks(55, 60);
  EXPECT_EQ(steering.get_drift_ppm(), 60);
}

TEST_F(SteeringTest, CancelsSkewWithin500Ppm) {
  timeline.append_segment({0, {1, 0, 1}});
  input.target_lead_samples = 480;
  EXPECT_LT(run_blocks(240, -100), 500.01e-6);
  EXPECT_NEAR(get_lead_samples(), 480, 6);
  EXPECT_EQ(steering.get_drift_ppm(), -100);
}

TEST_F(SteeringTest, SlidesBy24MillisecondsWhenOff) {
  timeline.append_segment({0, {1, 0, 1}});
  steering = Steering(input, false);
  run_blocks(240, 100);
  EXPECT_NEAR(get_lead_samples(), 24 * 48, 1);
}

TEST_F(SteeringTest, ASingerWhoJoinsASongShedsExcessLeadOnce) {
  timeline.append_segment({0, {1, 0, 1}});
  input.target_lead_samples = 5000;
  steering = Steering(input, true);
  input.target_lead_samples = 4000;
  run_blocks(1.5, 0);
  EXPECT_NEAR(get_lead_samples(), 4000, 20);
  input.target_lead_samples = 3000;
  EXPECT_LT(run_blocks(5, 0), 500.01e-6);
}

TEST_F(SteeringTest, SetsTheLeadAtAPlayWithoutSkippingASongPosition) {
  timeline.append_segment({0, {1, 0, 0}});
  timeline.append_segment({50, {2, 0, 2}});
  input.target_lead_samples = 1500;
  run_blocks(2, 0);
  EXPECT_NEAR(get_lead_samples(), 1500, 6);
  EXPECT_DOUBLE_EQ(steering.get_map().get_recent_gaps().back().end, get_tick_position(50));
}

TEST_F(SteeringTest, ShedsLeadByPausingAtASeek) {
  timeline.append_segment({0, {1, 0, 1}});
  timeline.append_segment({50, {2, 0, 1}});
  steering = Steering({.target_lead_samples = 3000}, true);
  run_blocks(2, 0);
  EXPECT_NEAR(get_lead_samples(), 0, 6);
  const Gap gap = steering.get_map().get_recent_gaps().back();
  EXPECT_EQ(gap.begin, get_tick_position(50));
  EXPECT_EQ(gap.end, gap.begin);
}

TEST_F(SteeringTest, JumpsAfterAClockStep) {
  timeline.append_segment({0, {1, 0, 1}});
  for (const double step : {20'000.0, -20'000.0}) {
    input.clock_position += step;
    run_blocks(1, 0);
    EXPECT_NEAR(get_lead_samples(), 0, 1);
  }
}

class ClockEstimatorTest : public testing::Test {
 protected:
  /// Returns the final error of the estimate in milliseconds.
  double exchange_packets(Duration duration, Duration uplink_delay, Duration downlink_delay) {
    for (int tick = 0; tick < duration / kFrameDuration; ++tick) {
      now += kFrameDuration;
      true_offset += 4us;  // 200 ppm.
      estimator.record_sample(now, {true_offset - downlink_delay - tick % 3 * 4ms,
                                    true_offset + uplink_delay + tick % 7 * 9ms});
    }
    return to_milliseconds(estimator.get_offset() - true_offset);
  }

  ClockEstimator estimator;
  Time now;
  Duration true_offset = -5h;
};

TEST_F(ClockEstimatorTest, FollowsSkewThroughJitter) {
  EXPECT_NEAR(exchange_packets(600s, 20ms, 20ms), 0, 1);
}

TEST_F(ClockEstimatorTest, SlewsAfterARouteChange) {
  exchange_packets(10s, 20ms, 20ms);
  // The midpoint of the bounds moves by 50 ms.
  EXPECT_NEAR(exchange_packets(10s, 20ms, 120ms), 0, 5);
}

TEST_F(ClockEstimatorTest, FollowsAStepAtOnce) {
  for (const Duration step : {0s, 3s, -1s}) {
    true_offset += step;
    EXPECT_NEAR(exchange_packets(100ms, 20ms, 20ms), 0, 1);
  }
}

}  // namespace
}  // namespace cuckoo::song_clock
