#include "client/callback_clock.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace cuckoo::client
