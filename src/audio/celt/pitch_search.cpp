#include "audio/celt/pitch_search.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "audio/celt/vector_math.h"

namespace cuckoo::celt {
namespace {

constexpr int kDecimation = 4;
constexpr int kSignalSamples = kPitchSearchSamples / kMaxLanes * kMaxLanes;
constexpr int kPatternSamples = 256;
constexpr int kMaxPeriodSamples = 632;
constexpr int kCoarsePeriodCount = 144;

/// Returns the one of the kPeriodCount periods up to max_period with the highest normalized
/// correlation over the last pattern_size samples. `signal` is zero before its last valid_size.
template <int kPeriodCount, size_t kSize>
Pitch find_best_period(const std::array<float, kSize>& signal, int valid_size, int pattern_size,
                       int max_period) {
  const std::span<const float> pattern = std::span(signal).last(pattern_size);
  const float* earliest = pattern.data() - max_period;
  std::array<float, kPeriodCount> correlations;
  cross_correlate(pattern, earliest, correlations);

  // Only the part of the pattern that is one period after valid samples counts.
  int first_compared = std::max(pattern_size + max_period - valid_size, 0);
  float pattern_energy = sum_squares(pattern.subspan(first_compared)) + 1e-15F;
  float past_energy = sum_squares({earliest, pattern.size()}) + 1e-15F;
  Pitch best{max_period, 1, 0};
  for (int i = 0; i < kPeriodCount; ++i) {
    const float score =
        correlations[i] * std::abs(correlations[i]) / (pattern_energy * past_energy);
    if (score > best.periodicity) best = {max_period - i, pattern_energy / past_energy, score};
    past_energy = std::max(past_energy + (earliest[i + pattern_size] * earliest[i + pattern_size] -
                                          earliest[i] * earliest[i]),
                           1e-15F);
    if (first_compared > 0) {
      --first_compared;
      pattern_energy += pattern[first_compared] * pattern[first_compared];
    }
  }
  return {best.period_samples, std::sqrt(best.amplitude_ratio), best.periodicity};
}

}  // namespace

Pitch find_pitch(std::span<const float, kPitchSearchSamples> samples) {
  alignas(64) std::array<float, kPatternSamples + kMaxPeriodSamples + kMaxLanes / 2> signal;
  const std::span<float> recent = std::span(signal).last(kSignalSamples);
  std::copy(samples.end() - kSignalSamples, samples.end(), recent.begin());
  apply_deemphasis(recent);
  constexpr int kValidSamples = kSignalSamples - kDeemphasisWarmupSamples;
  std::fill(signal.begin(), signal.end() - kValidSamples, 0);

  std::array<float, signal.size() / kDecimation> decimated;
  for (size_t i = 0; i < decimated.size(); ++i) {
    const float* group = &signal[i * kDecimation];
    decimated[i] = (group[0] + group[1]) + (group[2] + group[3]);
  }
  const Pitch coarse = find_best_period<kCoarsePeriodCount>(decimated, kValidSamples / kDecimation,
                                                            kPatternSamples / kDecimation,
                                                            kMaxPeriodSamples / kDecimation);
  return find_best_period<kMaxLanes>(signal, kValidSamples, kPatternSamples,
                                     coarse.period_samples * kDecimation + kMaxLanes / 2);
}

}  // namespace cuckoo::celt
