#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

namespace cuckoo::audio {

/// Fills `samples`, which is zeroed, from `index` (not negative) on.
using SampleSource = std::function<void(int64_t index, std::span<float> samples)>;

/// The source is silent after the end of `recording`.
inline SampleSource make_sample_source(std::vector<float> recording) {
  return [recording = std::move(recording)](int64_t index, std::span<float> samples) {
    const int64_t count = std::min(std::ssize(samples), std::ssize(recording) - index);
    if (count > 0) std::copy_n(recording.begin() + index, count, samples.begin());
  };
}

}  // namespace cuckoo::audio
