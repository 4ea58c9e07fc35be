#include "client/rate_converter.h"

#include "audio/limiter.h"

namespace cuckoo::client {

std::span<const float> RateConverter::convert_input(std::span<const float> input) {
  for (const float sample : input)
    input_ring_.append_samples(std::array{audio::sanitize_sample(sample)});
  const int64_t device_end = input_ring_.get_end_index() * kSampleRate;
  size_t sample_count = 0;
  for (int64_t position = output_rings_[0].get_end_index() * kConvertedSampleRate;
       position < device_end; position += kConvertedSampleRate) {
    input_[sample_count++] =
        input_ring_.read_sample(static_cast<double>(position) / kSampleRate - kDelaySamples);
  }
  return std::span(input_).first(sample_count);
}

// The interpolator is no anti-aliasing filter, but at this ratio every alias is above 20 kHz.
void RateConverter::convert_output(std::span<const float> converted, size_t channel_count,
                                   std::span<float> output) {
  // Mono fills both rings, so that the channel count can change between blocks.
  for (size_t i = 0; i < converted.size(); i += channel_count) {
    output_rings_[0].append_samples(converted.subspan(i, 1));
    output_rings_[1].append_samples(converted.subspan(i + channel_count - 1, 1));
  }
  int64_t device_index =
      input_ring_.get_end_index() - static_cast<int64_t>(output.size() / channel_count);
  for (size_t i = 0; i < output.size(); i += channel_count, ++device_index) {
    const double index =
        static_cast<double>(device_index * kSampleRate) / kConvertedSampleRate - kDelaySamples;
    for (size_t channel = 0; channel < channel_count; ++channel) {
      // A peak between two limited samples can exceed the limiter's ceiling.
      constexpr float kCeiling = audio::OutputLimiter::kCeiling;
      output[i + channel] =
          std::clamp(output_rings_[channel].read_sample(index), -kCeiling, kCeiling);
    }
  }
}

}  // namespace cuckoo::client
