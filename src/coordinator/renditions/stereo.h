#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "base/result.h"

namespace cuckoo::renditions {

/// The same number of samples for each channel.
struct Stereo {
  explicit Stereo(size_t sample_count = 0) : left(sample_count), right(sample_count) {}

  [[nodiscard]] std::vector<float> interleave_channels() const {
    std::vector<float> samples(2 * left.size());
    for (size_t index = 0; index < left.size(); ++index) {
      samples[2 * index] = left[index];
      samples[2 * index + 1] = right[index];
    }
    return samples;
  }

  std::vector<float> left;
  std::vector<float> right;
};

/// Returns the samples [first, first + count) of a signal that is silent before 0 and after its
/// end. Thread-safe.
using StereoReader = std::function<Result<Stereo>(int64_t first, int64_t count)>;

/// These take a positive `divisor`.
constexpr int64_t divide_down(int64_t value, int64_t divisor) {
  return value / divisor - (value % divisor < 0 ? 1 : 0);
}
constexpr int64_t divide_up(int64_t value, int64_t divisor) {
  return -divide_down(-value, divisor);
}

}  // namespace cuckoo::renditions
