#pragma once

#include <cmath>
#include <cstdint>
#include <span>
#include <vector>

#include "audio/interpolator.h"

namespace cuckoo::audio {

/// The newest samples of a stream, readable at fractional indices. Earlier than index 0 it is
/// silent. Allocates only when constructed.
class SampleRing {
 public:
  /// `capacity` is a power of two.
  explicit SampleRing(int64_t capacity)
      : capacity_(capacity), samples_(capacity + Interpolator::kTapCount) {}

  void append_samples(std::span<const float> samples) {
    for (const float sample : samples) {
      const int64_t offset = end_index_++ & (capacity_ - 1);
      samples_[offset] = sample;
      // Mirrors the start, so that the taps of any index are contiguous.
      if (offset < Interpolator::kTapCount) samples_[capacity_ + offset] = sample;
    }
  }

  [[nodiscard]] int64_t get_end_index() const { return end_index_; }
  /// Indices below this can be read.
  [[nodiscard]] double get_readable_end() const {
    return static_cast<double>(end_index_ - Interpolator::kRadius);
  }

  [[nodiscard]] float read_sample(double index) const {
    constexpr int kLeadingTaps = Interpolator::kRadius - 1;
    const double whole = std::floor(index);
    const int64_t first_tap = (static_cast<int64_t>(whole) - kLeadingTaps) & (capacity_ - 1);
    return interpolator_.interpolate_sample(&samples_[first_tap + kLeadingTaps], index - whole);
  }

 private:
  const Interpolator& interpolator_ = Interpolator::get_instance();
  int64_t capacity_;
  int64_t end_index_ = 0;
  std::vector<float> samples_;
};

}  // namespace cuckoo::audio
