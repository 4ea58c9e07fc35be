#include <cuckoo/cuckoo.h>
#include <gmock/gmock.h>

#include <random>

#include "tests/allocation_counter/allocation_counter.h"

namespace cuckoo {
namespace {

/// A stereo device whose microphone receives noise, its left speaker inverted, and a stronger
/// reflection 7 ms later.
struct LoopbackDevice {
  int sample_rate_hz = 48000;
  double latency_ms = 100;
  float gain = 0.05F;
  float noise_amplitude = 0.03F;
  /// Added to the latency after 2 s.
  double latency_step_ms = 0;
};

CuckooResult calibrate_device(const LoopbackDevice& device, double& round_trip_ms) {
  constexpr size_t kBlockSamples = 128;
  CuckooCalibration* calibration = nullptr;
  EXPECT_EQ(cuckoo_create_calibration(device.sample_rate_hz, 2, &calibration), CUCKOO_OK);
  EXPECT_EQ(cuckoo_get_calibrated_latency(calibration, &round_trip_ms), CUCKOO_UNAVAILABLE);
  std::mt19937 random(1);
  std::uniform_real_distribution<float> noise(-1, 1);
  std::vector<float> played;
  const auto read_played = [&](size_t offset, double delay_ms) {
    const auto delay = static_cast<size_t>(delay_ms * device.sample_rate_hz / 1000);
    return played.size() + offset < delay ? 0 : played.at(played.size() + offset - delay);
  };
  for (bool is_complete = false; !is_complete;) {
    const bool has_stepped = std::ssize(played) / device.sample_rate_hz >= 2;
    const double latency_ms = device.latency_ms + (has_stepped ? device.latency_step_ms : 0);
    std::array<float, 2 * kBlockSamples> buffer{};
    for (size_t i = 0; i < kBlockSamples; ++i) {
      buffer[i] =
          device.gain * (1.3F * read_played(i, latency_ms + 7) - read_played(i, latency_ms)) +
          device.noise_amplitude * noise(random);
    }
    const size_t allocation_count = test::get_allocation_count();
    is_complete =
        cuckoo_process_calibration_audio(calibration, buffer.data(), buffer.data(), kBlockSamples);
    EXPECT_EQ(test::get_allocation_count(), allocation_count);
    for (size_t i = 0; i < kBlockSamples; ++i) played.push_back(buffer[2 * i]);
  }
  const CuckooResult result = cuckoo_get_calibrated_latency(calibration, &round_trip_ms);
  cuckoo_destroy_calibration(calibration);
  return result;
}

TEST(LibraryCalibrationTest, MeasuresTheDirectPathInNoise) {
  for (const LoopbackDevice& device : {LoopbackDevice{48000, 5}, {44100, 187.3}, {48000, 1000}}) {
    double round_trip_ms = 0;
    EXPECT_EQ(calibrate_device(device, round_trip_ms), CUCKOO_OK);
    EXPECT_NEAR(round_trip_ms, device.latency_ms, 0.1);
  }
}

TEST(LibraryCalibrationTest, NamesTheCauseOfAFailure) {
  double round_trip_ms = 0;
  EXPECT_EQ(calibrate_device({.gain = 0}, round_trip_ms), CUCKOO_NOT_FOUND);
  EXPECT_EQ(calibrate_device({.gain = 0, .noise_amplitude = 0}, round_trip_ms), CUCKOO_NOT_FOUND);
  EXPECT_THAT(cuckoo_get_error_message(), testing::HasSubstr("volume"));
  EXPECT_EQ(calibrate_device({.latency_step_ms = 10}, round_trip_ms), CUCKOO_CONFLICT);
  EXPECT_THAT(cuckoo_get_error_message(), testing::HasSubstr("100.0 to 110.0 ms"));
  CuckooCalibration* calibration = nullptr;
  EXPECT_EQ(cuckoo_create_calibration(16000, 1, &calibration), CUCKOO_INVALID_ARGUMENT);
  EXPECT_THAT(cuckoo_get_error_message(), testing::HasSubstr("16000"));
}

}  // namespace
}  // namespace cuckoo
