#include "client/rate_converter.h"

#include <gtest/gtest.h>

#include <numbers>

#include "tests/allocation_counter/allocation_counter.h"

namespace cuckoo::client {
namespace {

float evaluate_two_tones(double seconds) {
  const double angle = 2 * std::numbers::pi * seconds;
  return static_cast<float>(0.4 * std::sin(37 * angle) + 0.4 * std::sin(1009 * angle));
}

// Both sides compute a signal from the time at which each sample is at the microphone or speaker,
// by the latency that they are given. An error of 1 us changes it by up to 0.0026.
TEST(RateConverterTest, KeepsBothDirectionsAlignedForAnyBlockSizeWithoutAllocating) {
  constexpr DeviceLatency kLatency{13ms, 29ms};
  constexpr int kSettlingSamples = 100;
  RateConverter converter;
  std::vector<float> buffer(size_t{2} * kMaxBlockSamples);
  int64_t device_index = 0;
  int64_t converted_index = 0;
  float max_error = 0;
  const auto process_block = [&](DeviceLatency latency, std::span<const float> input,
                                 std::span<float> output) {
    for (size_t i = 0; i < input.size(); ++i, ++converted_index) {
      const double time = static_cast<double>(converted_index) / kSampleRate;
      const float expected = evaluate_two_tones(time - to_seconds(latency.input));
      if (converted_index > kSettlingSamples)
        max_error = std::max(max_error, std::abs(input[i] - expected));
      output[2 * i] = evaluate_two_tones(time + to_seconds(latency.output));
      output[2 * i + 1] = -output[2 * i] / 2;
    }
  };
  const auto get_device_time = [&](size_t offset) {
    return (static_cast<double>(device_index) + static_cast<double>(offset)) / kConvertedSampleRate;
  };

  const size_t allocation_count = test::get_allocation_count();
  for (int round = 0; round < 50; ++round) {
    for (const size_t sample_count : {441, 1, 4096, 147, 256}) {
      const auto input = std::span(buffer).first(sample_count);
      for (size_t i = 0; i < sample_count; ++i)
        input[i] = evaluate_two_tones(get_device_time(i) - to_seconds(kLatency.input));
      converter.convert_block(kLatency, input, std::span(buffer).first(2 * sample_count),
                              process_block);
      for (size_t i = device_index == 0 ? kSettlingSamples : 0; i < sample_count; ++i) {
        const float expected = evaluate_two_tones(get_device_time(i) + to_seconds(kLatency.output));
        max_error = std::max({max_error, std::abs(buffer[2 * i] - expected),
                              std::abs(buffer[2 * i + 1] + expected / 2)});
      }
      device_index += std::ssize(input);
    }
  }
  EXPECT_EQ(test::get_allocation_count(), allocation_count);
  EXPECT_LT(max_error, 0.002);
  EXPECT_NEAR(static_cast<double>(converted_index), get_device_time(0) * kSampleRate, 1);
}

}  // namespace
}  // namespace cuckoo::client
