#include "client/sample_rate_monitor.h"

#include <gtest/gtest.h>

#include <functional>

#include "base/random.h"
#include "client/callback_clock.h"

namespace cuckoo::client {
namespace {

/// Returns the first rate that is reported in a minute of 5 ms callbacks, or 0.
double run_device(double rate_hz, const std::function<Duration(int)>& get_delay) {
  SampleRateMonitor monitor;
  for (int block = 0; block < 12'000; ++block) {
    const Time time = Time(from_seconds(block * 240 / rate_hz)) + get_delay(block);
    if (const auto rate = monitor.record_callback(time, int64_t{block} * 240)) return *rate;
  }
  return 0;
}

TEST(SampleRateMonitorTest, ReportsOnlyARateOutsideTheSteeringRange) {
  const auto get_jitter = [](int block) { return block % 7 * 20us; };
  for (const double rate_hz : {16'000, 44'100, 47'950, 48'050, 96'000})
    EXPECT_NEAR(run_device(rate_hz, get_jitter), rate_hz, 2);
  for (const double rate_hz : {47'976, 48'000, 48'024})
    EXPECT_EQ(run_device(rate_hz, get_jitter), 0);
}

TEST(SampleRateMonitorTest, JudgesADeviceWithLargeBlocksAndJitter) {
  constexpr int kBlockSamples = 4096;
  for (uint64_t seed = 0; seed < 50; ++seed) {
    for (const double skew_ppm : {-1000, -400, 0, 400, 1000}) {
      SeededRandom random(seed);
      CallbackClock clock;
      SampleRateMonitor monitor;
      bool is_reported = false;
      for (int index = 0; index < 25 * kSampleRate; index += kBlockSamples) {
        const Time time(from_seconds(index / (kSampleRate * (1 + skew_ppm / 1e6)) +
                                     0.005 * random.draw_fraction()));
        is_reported |=
            monitor.record_callback(clock.filter_time(time, kBlockSamples), index).has_value();
      }
      EXPECT_EQ(is_reported, std::abs(skew_ppm) > 700) << skew_ppm << " ppm, seed " << seed;
    }
  }
}

TEST(SampleRateMonitorTest, IgnoresUnevenCallbacksAtAnExactRate) {
  constexpr int kBlockSamples = 4096;
  constexpr double kHardwarePeriodSeconds = 1024.0 / 44'100;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    for (const bool is_periodic : {false, true}) {
      SeededRandom random(seed);
      CallbackClock clock;
      SampleRateMonitor monitor;
      const double start_seconds = random.draw_fraction();
      for (int index = 0; index < 240 * kSampleRate; index += kBlockSamples) {
        const double seconds = start_seconds + static_cast<double>(index) / kSampleRate;
        const Time time(from_seconds(is_periodic ? std::ceil(seconds / kHardwarePeriodSeconds) *
                                                       kHardwarePeriodSeconds
                                                 : seconds + 0.02 * random.draw_fraction()));
        ASSERT_FALSE(monitor.record_callback(clock.filter_time(time, kBlockSamples), index))
            << "seed " << seed << ", is_periodic " << is_periodic;
      }
    }
  }
}

/// Like run_device(), for blocks of 10 ms that a timer of 10 ms delivers.
double run_timer_driven_device(double rate_hz) {
  CallbackClock clock;
  SampleRateMonitor monitor;
  for (int index = 0; index < 60 * kSampleRate; index += 480) {
    const Time time(from_seconds(std::ceil(index / rate_hz * 100) / 100));
    if (const auto rate = monitor.record_callback(clock.filter_time(time, 480), index))
      return *rate;
  }
  return 0;
}

TEST(SampleRateMonitorTest, SlipOfATimerDrivenDeviceIsExactToOneBlock) {
  for (const double rate_hz : {47'760, 47'856, 48'000, 48'100, 48'144, 48'240}) {
    CallbackClock clock;
    SampleRateMonitor monitor;
    for (int index = 0; index < 60 * kSampleRate; index += 480) {
      const Time time(from_seconds(std::ceil(index / rate_hz * 100) / 100));
      monitor.record_callback(clock.filter_time(time, 480), index);
      ASSERT_NEAR(to_milliseconds(monitor.get_slip()),
                  1000 * (index / static_cast<double>(kSampleRate) - index / rate_hz), 10.1)
          << rate_hz << " Hz, sample " << index;
    }
  }
}

TEST(SampleRateMonitorTest, ReportsAFastTimerDrivenDevice) {
  for (const double rate_hz : {48'072, 48'144, 48'240})
    EXPECT_NEAR(run_timer_driven_device(rate_hz), rate_hz, 20);
}

TEST(SampleRateMonitorTest, IgnoresATimerDrivenDeviceWithinTheLimit) {
  for (const double rate_hz : {47'976, 48'000, 48'024})
    EXPECT_EQ(run_timer_driven_device(rate_hz), 0);
}

TEST(SampleRateMonitorTest, IgnoresAGradualCatchUpAfterAStall) {
  for (const Duration stall : {50ms, 300ms, 2000ms}) {
    const auto get_delay = [&](int block) {
      return block >= 2000 && block < 3000 ? stall * (3000 - block) / 1000 : Duration();
    };
    EXPECT_EQ(run_device(kSampleRate, get_delay), 0);
  }
}

TEST(SampleRateMonitorTest, IgnoresABacklogAtTheFirstCallback) {
  const auto get_delay = [](int block) { return 300us * std::max(1000 - block, 0); };
  EXPECT_EQ(run_device(kSampleRate, get_delay), 0);
}

TEST(SampleRateMonitorTest, IgnoresStopsAndOccasionalMissedCallbacks) {
  EXPECT_EQ(run_device(kSampleRate, [](int block) { return block / 3000 * 20s; }), 0);
  EXPECT_EQ(run_device(kSampleRate, [](int block) { return block / 400 * 20ms; }), 0);
}

}  // namespace
}  // namespace cuckoo::client
