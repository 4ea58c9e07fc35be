#pragma once

#include <atomic>
#include <optional>
#include <span>
#include <vector>

#include "base/result.h"
#include "client/audio_device.h"

namespace cuckoo::client {

/// Measures the sum of a device's two latencies: plays chirps, and finds each in the input by
/// cross-correlation.
class LoopbackCalibration {
 public:
  LoopbackCalibration(int sample_rate_hz, int output_channel_count);

  /// Audio thread; does not allocate, lock or block. Writes `input.size()` interleaved samples per
  /// channel to `output`, which may alias `input`. Returns whether the recording is complete.
  bool process_block(std::span<const float> input, float* output);
  /// Any thread.
  [[nodiscard]] Result<Duration> measure_latency() const;

 private:
  /// Returns the index of the chirp in `samples`, or nullopt if no match stands out from the noise.
  [[nodiscard]] std::optional<size_t> find_chirp(std::span<const float> samples) const;

  int sample_rate_hz_;
  size_t channel_count_;
  std::vector<float> chirp_;
  /// From the start of one chirp to the start of the next.
  size_t period_samples_;
  std::vector<float> recording_;
  std::atomic<size_t> recorded_count_ = 0;
};

}  // namespace cuckoo::client
