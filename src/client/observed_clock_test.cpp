#include "client/observed_clock.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace cuckoo::client {
namespace {

/// A device that is 100 ppm slow, and renders buffers of four blocks of 128 samples.
class ObservedClockTest : public testing::Test {
 protected:
  /// Returns the largest error of a buffer's last block. The observer wakes up to 3 ms late.
  Duration run_device(Duration duration, bool is_observed = true) {
    Duration max_error{};
    for (const Time end = device_time + duration; device_time < end;) {
      device_time += audio::from_samples(512 * 1.0001);
      std::optional<Time> time;
      bool wakes_observer = false;
      for (int index = 0; index < 4; ++index) {
        time = clock.begin_block(128);
        wakes_observer |= clock.take_wakeup_request();
      }
      max_error = std::max(max_error, time ? std::chrono::abs(*time - device_time) : Duration(1h));
      const Time wakeup_time = device_time + from_milliseconds(3 * random.draw_fraction());
      if (wakes_observer && is_observed) clock.observe_progress([&] { return wakeup_time; });
    }
    return max_error;
  }

  ObservedClock clock;
  SeededRandom random{1};
  Time device_time{1h};
};

TEST_F(ObservedClockTest, FollowsTheDeviceThroughDropouts) {
  for (const Duration dropout : {0ms, 30ms, 5000ms}) {
    device_time += dropout;
    run_device(dropout == 30ms ? 1100ms : 600ms);
    EXPECT_LT(run_device(20s), 1ms);
  }
}

TEST_F(ObservedClockTest, AStallOfTheObserverMovesNoBlock) {
  run_device(1s);
  EXPECT_LT(run_device(20s, false), 3ms);
  EXPECT_LT(run_device(1s), 3ms);
}

TEST_F(ObservedClockTest, ReportsTheDelayOfAStoppedDevice) {
  run_device(1s);
  const Duration delay = clock.observe_progress([&] { return device_time + 150ms; });
  EXPECT_NEAR(to_milliseconds(delay), 150, 1);
}

}  // namespace
}  // namespace cuckoo::client
