#include "client/playout_schedule.h"

#include <gtest/gtest.h>

namespace cuckoo::client {
namespace {

class PlayoutScheduleTest : public testing::Test {
 protected:
  void SetUp() override { timing.timeline.append_segment({0, {1, 0, 1}}); }

  PlayoutReport play_frame() {
    while (true) {
      const DeviceBlock block{index, 96, Time(audio::from_samples(static_cast<double>(index)))};
      const PlayoutPeriod period = schedule.begin_period(timing, block, static_cast<double>(index));
      index += kFrameSamples +
               (period.report ? std::clamp(period.length_change, -600, 600) : period.length_change);
      if (period.report) return *period.report;
    }
  }

  bool store_frame(Tick tick, Stamp stamp, Time received_at = {}) {
    return schedule.store_frame({.tick = tick, .stamp = stamp}, received_at);
  }

  Timing timing{.is_running = true};
  PlayoutSchedule schedule;
  int64_t index = 0;
};

TEST_F(PlayoutScheduleTest, ConcealsALateFrameAndNeverPlaysItElsewhere) {
  EXPECT_TRUE(store_frame(0, {1, 0, 1}));
  EXPECT_FALSE(store_frame(0, {1, 0, 1}));
  store_frame(1, {1, 1, 1}, Time(50ms));
  EXPECT_FALSE(play_frame().is_concealed);
  for (int count = 0; count < 100; ++count) EXPECT_TRUE(play_frame().is_concealed);
}

TEST_F(PlayoutScheduleTest, PlaysEveryTickOnceWhileTheDelayChanges) {
  Tick expected_tick = 0;
  for (const Duration delay : {10ms, 200ms, 30ms}) {
    timing.playout_delay = delay;
    PlayoutReport report;
    for (int count = 0; count < 100; ++count) {
      report = play_frame();
      ASSERT_EQ(report.tick, expected_tick++);
    }
    EXPECT_NEAR(
        to_milliseconds(timing.to_room_time(report.heard_at) - get_tick_end(report.tick) - delay),
        2.3, 2);
  }
}

TEST_F(PlayoutScheduleTest, WaitsForAFrameUntilItIsDue) {
  play_frame();
  for (Tick tick = 1; tick < 100; ++tick) {
    timing.playout_delay += tick % 4 * 1ms;
    store_frame(tick, {1, tick, 1},
                Time(get_tick_end(tick).time_since_epoch() + timing.playout_delay));
    ASSERT_FALSE(play_frame().is_concealed) << tick;
  }
}

TEST_F(PlayoutScheduleTest, RefusesAFrameOfAnOlderSegment) {
  timing.timeline.append_segment({1, {2, 500, 1}});
  store_frame(1, {1, 1, 1});
  play_frame();
  const PlayoutReport report = play_frame();
  EXPECT_TRUE(report.is_concealed);
  EXPECT_EQ(report.stamp, (Stamp{2, 500, 1}));
}

TEST_F(PlayoutScheduleTest, StaysInASegmentThatOnlyTheMixerKnows) {
  store_frame(0, {2, 500, 1});
  EXPECT_FALSE(play_frame().is_concealed);
  EXPECT_EQ(play_frame().stamp, (Stamp{2, 501, 1}));
}

TEST_F(PlayoutScheduleTest, KeepsStampsIncreasingAcrossClockSteps) {
  Stamp previous = play_frame().stamp;
  for (const Duration offset : {60s, 58s}) {
    timing.clock_offset = offset;
    const PlayoutReport report = play_frame();
    EXPECT_GT(report.stamp, previous);
    EXPECT_LT(std::chrono::abs(timing.to_room_time(report.heard_at) - get_tick_end(report.tick)),
              500ms);
    previous = report.stamp;
  }
}

TEST(MixCopyTest, KeepsTheCopyWithMoreVoicesAndAtATieThePrimarys) {
  PlayoutSchedule schedule;
  const auto store_copy = [&](uint8_t mixed_seats, bool is_backup) {
    return schedule.store_frame({.tick = 7, .mixed_seats = mixed_seats, .is_backup = is_backup},
                                Time());
  };
  EXPECT_TRUE(store_copy(0b000, false));
  EXPECT_TRUE(store_copy(0b110, true));
  EXPECT_FALSE(store_copy(0b100, false));
  EXPECT_TRUE(store_copy(0b011, false));
  EXPECT_FALSE(store_copy(0b110, true));
}

}  // namespace
}  // namespace cuckoo::client
