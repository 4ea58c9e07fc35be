#include "coordinator/export/true_peak.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>

namespace cuckoo::exporting {
namespace {

constexpr int kOversampling = 4;
constexpr int kTapCount = 2 * kTruePeakContextSamples;
constexpr int kStepSamples = 120;
/// Exceeds the sum of the magnitudes of any phase's taps.
constexpr float kMaxOvershoot = 2.4F;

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
  float peak = 0;
  for (const float sample : samples) peak = std::max(peak, std::abs(sample));
  return peak;
}

float find_true_peak(std::span<const float> samples, size_t first, size_t count, float minimum) {
  static const auto filters = make_phase_filters();
  float peak = minimum;
  for (size_t start = first; start < first + count; start += kStepSamples) {
    const size_t step_size = std::min<size_t>(kStepSamples, first + count - start);
    std::array<float, kStepSamples + kTapCount> window{};
    const size_t history_size = std::min<size_t>(start, kTruePeakContextSamples - 1);
    const size_t end = std::min(samples.size(), start + step_size + kTruePeakContextSamples);
    std::copy(samples.begin() + start - history_size, samples.begin() + end,
              window.begin() + (kTruePeakContextSamples - 1 - history_size));
    if (find_peak(window) * kMaxOvershoot <= peak) continue;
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
