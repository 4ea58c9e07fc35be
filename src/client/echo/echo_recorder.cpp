#include "client/echo/echo_recorder.h"

#include <utility>

namespace cuckoo::echo {

void EchoRecorder::Decimator::add_sample(float sample, int phase) {
  current_sum += sample * static_cast<float>(kDecimationFactor - phase);
  next_sum += sample * static_cast<float>(phase);
}

float EchoRecorder::Decimator::take_sample() {
  return std::exchange(current_sum, std::exchange(next_sum, 0.0F)) /
         (kDecimationFactor * kDecimationFactor);
}

void EchoRecorder::record_block(client::DeviceLatency latency, std::span<const float> input,
                                std::span<const float> output) {
  const Duration round_trip = latency.input + latency.output;
  for (size_t i = 0; i < input.size(); ++i, ++index_) {
    const int64_t offset = index_ % kWindowDeviceSamples;
    if (offset == 0) {
      window_.start_index = index_;
      window_.min_round_trip = window_.max_round_trip = round_trip;
    }
    window_.min_round_trip = std::min(window_.min_round_trip, round_trip);
    window_.max_round_trip = std::max(window_.max_round_trip, round_trip);
    const auto phase = static_cast<int>(offset % kDecimationFactor);
    input_decimator_.add_sample(audio::sanitize_sample(input[i]), phase);
    output_decimator_.add_sample((output[2 * i] + output[2 * i + 1]) / 2, phase);
    if (phase != kDecimationFactor - 1) continue;
    window_.input[offset / kDecimationFactor] = input_decimator_.take_sample();
    window_.output[offset / kDecimationFactor] = output_decimator_.take_sample();
    if (offset == kWindowDeviceSamples - 1) windows_.try_push(window_);
  }
}

}  // namespace cuckoo::echo
