#include "coordinator/export/true_peak.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <numbers>

namespace cuckoo::exporting {
namespace {

constexpr int kOversampling = 4;
constexpr int kTapCount = 2 * kTruePeakContextSamples;
constexpr int kStepSamples = 120;

using Taps = std::array<float, kTapCount>;

/// Hann-windowed sinc filters for the positions between two samples.
std::array<Taps, kOversampling - 1> make_phase_filters() {
  using std::numbers::pi;
  std::array<Taps, kOversampling - 1> filters{};
  for (int phase = 1; phase < kOversampling; ++phase) {
    for (int tap = 0; tap < kTapCount; ++tap) {
      const double distance = tap - (kTruePeakContextSamples - 1) - 1.0 * phase / kOversampling;
      const double window = 0.5 + 0.5 * std::cos(pi * distance / kTruePeakContextSamples);
      filters[phase - 1][tap] =
          static_cast<float>(window * std::sin(pi * distance) / (pi * distance));
    }
  }
  return filters;
}

}  // namespace

float find_peak(std::span<const float> samples) {
  // The bits of magnitudes order like their values, and a maximum of integers vectorizes.
  int32_t peak_bits = 0;
  for (const float sample : samples)
    peak_bits = std::max(peak_bits, std::bit_cast<int32_t>(sample) & INT32_MAX);
  return std::bit_cast<float>(peak_bits);
}

float find_true_peak(std::span<const float> samples, size_t first, size_t count, float minimum,
                     float max_overshoot) {
  static const auto filters = make_phase_filters();
  float peak = minimum;
  for (size_t start = first; start < first + count; start += kStepSamples) {
    const size_t step_size = std::min<size_t>(kStepSamples, first + count - start);
    const size_t history_size = std::min<size_t>(start, kTruePeakContextSamples - 1);
    const size_t end = std::min(samples.size(), start + step_size + kTruePeakContextSamples);
    const std::span<const float> context = samples.first(end).subspan(start - history_size);
    if (find_peak(context) * max_overshoot <= peak) continue;
    std::array<float, kStepSamples + kTapCount> window{};
    std::ranges::copy(context, window.begin() + (kTruePeakContextSamples - 1 - history_size));
    peak = std::max(peak, find_peak(samples.subspan(start, step_size)));
    for (const Taps& taps : filters) {
      std::array<float, kStepSamples> values{};
      for (int tap = 0; tap < kTapCount; ++tap) {
        for (int index = 0; index < kStepSamples; ++index)
          values[index] += taps[tap] * window[index + tap];
      }
      peak = std::max(peak, find_peak(std::span(values).first(step_size)));
    }
  }
  return peak;
}

}  // namespace cuckoo::exporting
