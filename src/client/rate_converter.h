#pragma once

#include "audio/sample_ring.h"
#include "client/audio_device.h"

namespace cuckoo::client {

/// Presents a full-duplex device at kConvertedSampleRate as one at kSampleRate. Each position is
/// computed from a sample count, so no rounding error accumulates. Allocates only when constructed.
class RateConverter {
 public:
  /// Calls `process_block(latency, input, output)` once, with the block at kSampleRate and with the
  /// filters' delays added to `latency`. `input` has 1 to kMaxBlockSamples samples, and may alias
  /// `output`, which holds one or two interleaved channels.
  void convert_block(DeviceLatency latency, std::span<const float> input, std::span<float> output,
                     const auto& process_block) {
    const std::span<const float> converted_input = convert_input(input);
    const size_t channel_count = output.size() / input.size();
    const auto converted_output = std::span(output_).first(converted_input.size() * channel_count);
    latency.input += from_seconds(kDelaySamples / kConvertedSampleRate);
    latency.output += audio::from_samples(kDelaySamples);
    process_block(latency, converted_input, converted_output);
    convert_output(converted_output, channel_count, output);
  }

 private:
  /// Of each direction, in samples at its source rate.
  static constexpr double kDelaySamples = audio::Interpolator::kRadius;
  static constexpr int64_t kRingCapacity = int64_t{2} * kMaxBlockSamples;

  std::span<const float> convert_input(std::span<const float> input);
  void convert_output(std::span<const float> converted, size_t channel_count,
                      std::span<float> output);

  audio::SampleRing input_ring_{kRingCapacity};
  std::array<audio::SampleRing, 2> output_rings_{audio::SampleRing(kRingCapacity),
                                                 audio::SampleRing(kRingCapacity)};
  std::array<float, kMaxConvertedBlockSamples> input_{};
  std::array<float, size_t{2} * kMaxConvertedBlockSamples> output_{};
};

}  // namespace cuckoo::client
