#include "audio/song_clock/deadline_controller.h"

#include <gtest/gtest.h>

#include <functional>

namespace cuckoo::song_clock {
namespace {

using LatenessSource = std::function<Duration(size_t seat_index, int tick)>;

/// Runs four singers without lead, and returns the largest deadline.
Duration run_ticks(DeadlineController& controller, Duration duration,
                   const LatenessSource& source) {
  Duration largest = Duration::min();
  for (int tick = 0; tick < duration / kFrameDuration; ++tick) {
    for (size_t seat = 0; seat < 4; ++seat)
      controller.record_arrival(seat, source(seat, tick), 0ms);
    const Duration previous = controller.get_deadline();
    largest = std::max(largest, controller.advance_tick());
    EXPECT_LE(std::chrono::abs(controller.get_deadline() - previous), 10ms);
  }
  return largest;
}

LatenessSource make_constant_source(Duration lateness) {
  return [=](size_t, int) { return lateness; };
}

TEST(DeadlineControllerTest, CoversTheSlowestSingerUnderEveryRule) {
  for (const char* name : {"cost", "fixed"}) {
    DeadlineController controller({.rule = *parse_delay_rule(name), .fixed_margin = 1ms},
                                  Preset::kBalanced);
    run_ticks(controller, 20s, [](size_t seat, int) { return seat == 2 ? 45ms : 10ms; });
    EXPECT_NEAR(to_milliseconds(controller.get_deadline()), 46.5, 1.5) << name;
    EXPECT_NEAR(to_milliseconds(controller.get_suggested_lead(0)), 11, 1) << name;
  }
}

TEST(DeadlineControllerTest, IsNearZeroWhenSingersUseTheSuggestedLead) {
  DeadlineController controller;
  for (int tick = 0; tick < 500; ++tick) {
    for (const int seat : {0, 1}) {
      const Duration lead = controller.get_suggested_lead(seat);
      controller.record_arrival(seat, 10ms + 80ms * seat - lead, lead);
    }
    controller.advance_tick();
  }
  EXPECT_NEAR(to_milliseconds(controller.get_deadline()), 0, 0.5);
}

TEST(DeadlineControllerTest, PredictsALongTailOnlyForANewLinkWithAsymmetricJitter) {
  DeadlineController controller;
  const auto source = [](size_t seat, int tick) {
    return seat == 0 ? (tick % 10 == 9 ? 16ms : 10ms) : 10ms + tick % 7 * 1ms;
  };
  run_ticks(controller, 1s, source);
  EXPECT_GT(controller.get_suggested_lead(0), 30ms);
  EXPECT_LT(controller.get_suggested_lead(1), 19ms);
  run_ticks(controller, 10s, source);
  EXPECT_LT(controller.get_suggested_lead(0), 19ms);
}

TEST(DeadlineControllerTest, PredictsJitterFromTheDelayOfALinksFirstFrames) {
  DeadlineController controller;
  const auto source = [](size_t seat, int) { return seat == 0 ? 40ms : 5ms; };
  run_ticks(controller, 200ms, source);
  EXPECT_GT(controller.get_suggested_lead(0), 60ms);
  EXPECT_LT(controller.get_suggested_lead(1), 7ms);
  run_ticks(controller, 400ms, source);
  EXPECT_LT(controller.get_suggested_lead(0), 43ms);
}

TEST(DeadlineControllerTest, IgnoresStalls) {
  DeadlineController controller;
  const auto stall_every_five_seconds = [](size_t seat, int tick) {
    return 10ms + (seat == 0 && tick % 250 >= 150 ? (250 - tick % 250) * kFrameDuration : 0ms);
  };
  EXPECT_LT(run_ticks(controller, 60s, stall_every_five_seconds), 13ms);
}

TEST(DeadlineControllerTest, IgnoresASingerBeyondTheCap) {
  for (const Duration lateness : {Duration(250ms), Duration(5s), Duration(-24h), Duration(24h)}) {
    DeadlineController controller;
    EXPECT_LT(
        run_ticks(controller, 20s, [&](size_t seat, int) { return seat == 0 ? lateness : 10ms; }),
        13ms);
  }
}

TEST(DeadlineControllerTest, FollowsARouteChangeWithin200Milliseconds) {
  DeadlineController controller;
  run_ticks(controller, 20s, make_constant_source(10ms));
  run_ticks(controller, 200ms, [](size_t seat, int) { return seat == 0 ? 60ms : 10ms; });
  EXPECT_GT(controller.get_deadline(), 60ms);
}

TEST(DeadlineControllerTest, ShrinksWithinTwentySecondsAfterHighJitter) {
  DeadlineController controller;
  EXPECT_GT(run_ticks(controller, 30s, [](size_t, int tick) { return 10ms + tick % 10 * 20ms; }),
            150ms);
  run_ticks(controller, 19s, make_constant_source(10ms));
  EXPECT_LT(controller.get_deadline(), 13ms);
}

TEST(DeadlineControllerTest, LowLatencyWaitsForOneSlowSingerOfEight) {
  DeadlineController controller({}, Preset::kLowLatency);
  for (int tick = 0; tick < 1000; ++tick) {
    for (size_t seat = 0; seat < kMaxSeats; ++seat)
      controller.record_arrival(seat, seat == 0 ? 90ms : 1ms, 0ms);
    controller.advance_tick();
  }
  EXPECT_GE(controller.get_deadline(), 90ms);
}

TEST(DeadlineControllerTest, OrdersThePresetsByLag) {
  Duration previous = 0ms;
  for (const Preset preset : {Preset::kLowLatency, Preset::kBalanced, Preset::kSmooth}) {
    DeadlineController controller({}, preset);
    run_ticks(controller, 30s, [](size_t, int tick) { return tick % 50 == 49 ? 58ms : 40ms; });
    EXPECT_GT(controller.get_deadline(), previous + 5ms);
    previous = controller.get_deadline();
  }
}

TEST(DeadlineControllerTest, KeepsAnInheritedDeadlineUntilItHasMeasured) {
  DeadlineController controller;
  controller.set_deadline(40ms);
  run_ticks(controller, 1s, make_constant_source(10ms));
  EXPECT_EQ(controller.get_deadline(), 40ms);
  run_ticks(controller, 5s, make_constant_source(10ms));
  EXPECT_LT(controller.get_deadline(), 13ms);
  controller.reset_seat(0);
  EXPECT_EQ(controller.get_suggested_lead(0), 0ms);
}

TEST(DeadlineControllerTest, RaisesAnInheritedDeadlineOnlyForLateFrames) {
  DeadlineController controller;
  controller.set_deadline(20ms);
  EXPECT_EQ(run_ticks(controller, 1s, [](size_t, int tick) { return tick % 10 * 2ms; }), 20ms);
  EXPECT_GT(run_ticks(controller, 200ms, make_constant_source(30ms)), 30ms);
}

}  // namespace
}  // namespace cuckoo::song_clock
