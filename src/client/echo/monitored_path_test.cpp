#include "client/echo/monitored_path.h"

#include <gtest/gtest.h>

namespace cuckoo::echo {
namespace {

class MonitoredPathTest : public testing::Test {
 protected:
  /// The input is the output of `delay` ago, times `gain`.
  Status calibrate_loop(Duration delay, float gain) {
    constexpr size_t kBlockSamples = 128;
    std::optional<Status> result;
    path.calibrate().then([&](const Status& status) { result = status; });
    std::deque<float> loop(std::lround(audio::to_samples(delay)));
    while (!result) {
      const std::vector<float> input(loop.begin(), loop.begin() + kBlockSamples);
      loop.erase(loop.begin(), loop.begin() + kBlockSamples);
      std::array<float, 2 * kBlockSamples> output{};
      path.process_block(time += audio::from_samples(kBlockSamples), {10ms, 40ms}, input, output);
      for (size_t i = 0; i < kBlockSamples; ++i) loop.push_back(gain * output[2 * i]);
      path.poll(nullptr, time);
    }
    return *result;
  }

  Time time;
  client::BackingTrack backing_track;
  client::ClientObserver observer;
  client::AudioPath audio_path{{}, backing_track, observer};
  SeededRandom random{1};
  MonitoredPath path{audio_path, random};
};

TEST_F(MonitoredPathTest, UsesTheMeasuredRoundTripPlusTheOffset) {
  ASSERT_TRUE(calibrate_loop(875ms, 0.5));
  EXPECT_EQ(path.get_status().latency, (client::DeviceLatency{500ms, 375ms}));
  EXPECT_NEAR(path.get_status().leak_gain.value(), 0.5, 0.05);
  path.set_timing_offset(-845ms);
  EXPECT_EQ(path.get_status().latency, (client::DeviceLatency{0ms, 30ms}));
}

TEST_F(MonitoredPathTest, AMeasurementExpiresWhenTheDeviceStops) {
  ASSERT_TRUE(calibrate_loop(50ms, 0.5));
  ASSERT_TRUE(path.get_status().is_measuring);
  path.poll(nullptr, time + 800ms);
  const EchoStatus status = path.get_status();
  EXPECT_FALSE(status.is_timing_verified || status.is_measuring || status.is_device_running);
}

TEST_F(MonitoredPathTest, ACalibrationFailsWithoutCallbacks) {
  Status status;
  path.calibrate().then([&](const Status& result) { status = result; });
  for (const Duration elapsed : {0s, 11s}) path.poll(nullptr, time + elapsed);
  EXPECT_TRUE(status.has_error(ErrorCode::kConflict));
}

TEST_F(MonitoredPathTest, KeepsTheReportedLatencyWithoutAnEcho) {
  EXPECT_TRUE(calibrate_loop(100ms, 0).has_error(ErrorCode::kNotFound));
  path.set_timing_offset(25ms);
  EXPECT_EQ(path.get_status().latency, (client::DeviceLatency{35ms, 40ms}));
}

}  // namespace
}  // namespace cuckoo::echo
