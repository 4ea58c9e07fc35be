#include "client/callback_clock.h"

#include <gtest/gtest.h>

#include <functional>
#include <vector>

#include "base/random.h"

namespace cuckoo::client {
namespace {

TEST(CallbackClockTest, RemovesJitterAndFollowsSkewAndDropouts) {
  SeededRandom random(1);
  CallbackClock clock;
  Time device_time;
  for (const Duration dropout : {0ms, 30ms, 5000ms}) {
    device_time += dropout;
    for (int block = 0; block < 5000; ++block) {
      device_time += 5ms + 500ns;
      const Time filtered =
          clock.filter_time(device_time + from_milliseconds(4 * random.draw_fraction()), 240);
      if (block < 220) continue;
      ASSERT_LT(std::chrono::abs(filtered - device_time), 500us);
    }
  }
}

/// Returns the error of the filtered time for each of 2,000 callbacks of 5 ms.
std::vector<Duration> filter_callbacks(const std::function<Duration(int)>& get_device_delay,
                                       const std::function<Duration(int)>& get_thread_delay) {
  CallbackClock clock;
  std::vector<Duration> errors;
  for (int block = 0; block < 2000; ++block) {
    const Time device_time = Time(block * 5ms) + get_device_delay(block);
    errors.push_back(clock.filter_time(device_time + get_thread_delay(block), 240) - device_time);
  }
  return errors;
}

TEST(CallbackClockTest, FollowsMissedCallbacksWithinThreeCallbacks) {
  const auto errors = filter_callbacks([](int block) { return block / 901 * 20ms; },
                                       [](int block) { return block % 3 * 100us; });
  EXPECT_EQ(std::ranges::count_if(errors, [](Duration error) { return abs(error) > 1ms; }), 4);
}

TEST(CallbackClockTest, TakesNoStallBurstOrJitterForMissedCallbacks) {
  SeededRandom random(1);
  const std::vector<std::function<Duration(int)>> thread_delays = {
      [](int block) { return block < 800 ? 0ms : std::max(0, 20 - block % 400) * 5ms; },
      [](int block) { return (20 - block % 20) % 20 * 5ms; },
      [&](int block) {
        return from_milliseconds(block % 20 == 0 ? 0 : 12 * random.draw_fraction());
      }};
  for (const auto& get_thread_delay : thread_delays) {
    EXPECT_LT(std::ranges::max(filter_callbacks([](int) { return 0ms; }, get_thread_delay)), 1ms);
  }
}

}  // namespace
}  // namespace cuckoo::client
