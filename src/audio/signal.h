#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <span>

#include "base/frame.h"

namespace cuckoo::audio {

constexpr double to_samples(Duration duration) { return to_seconds(duration) * kSampleRate; }
constexpr Duration from_samples(double sample_count) {
  return from_seconds(sample_count / kSampleRate);
}

/// Rises smoothly from 0 at `progress` <= 0 to 1 at `progress` >= 1.
constexpr float get_fade_gain(double progress) {
  const auto x = static_cast<float>(std::clamp(progress, 0.0, 1.0));
  return x * x * (3 - 2 * x);
}

/// Clamps an app's sample to full scale, and replaces NaN by 0. Any other value would stay in the
/// state of a codec or a limiter long after its buffer.
inline float sanitize_sample(float sample) {
  return std::isnan(sample) ? 0 : std::clamp(sample, -1.0F, 1.0F);
}

/// `second` is at least as long as `first`.
inline float compute_dot_product(std::span<const float> first, std::span<const float> second) {
  // Separate sums let the compiler vectorize without reassociating.
  std::array<float, 4> sums{};
  const size_t vector_size = first.size() - first.size() % sums.size();
  for (size_t i = 0; i < vector_size; i += sums.size()) {
    for (size_t lane = 0; lane < sums.size(); ++lane)
      sums[lane] += first[i + lane] * second[i + lane];
  }
  for (size_t i = vector_size; i < first.size(); ++i) sums[0] += first[i] * second[i];
  return (sums[0] + sums[2]) + (sums[1] + sums[3]);
}

/// The RMS level in dBFS, or minus infinity for silence.
inline float compute_level_db(std::span<const float> samples) {
  return 10 *
         std::log10(compute_dot_product(samples, samples) / static_cast<float>(samples.size()));
}

}  // namespace cuckoo::audio
