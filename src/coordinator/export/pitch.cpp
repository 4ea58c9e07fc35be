#include "coordinator/export/pitch.h"

#include <array>
#include <cmath>
#include <numeric>

#include "audio/celt/vector_math.h"

namespace cuckoo::exporting {

bool has_pitch(std::span<const float, 2 * kFrameSamples> samples) {
  constexpr int kDecimation = 8;
  constexpr int kPatternSize = 144;
  constexpr int kPeriodCount = 80;
  constexpr float kMinCorrelation = 0.55F;
  // Leaves about 100 Hz to 2 kHz. Hiss would hide a voice, and rumble looks periodic.
  constexpr float kHighPassPole = 0.7F;
  std::array<float, samples.size() / kDecimation> band;
  float mean = 0;
  for (size_t index = 0; index < band.size(); ++index) {
    const auto group = samples.subspan(index * kDecimation, kDecimation);
    const float sum = std::accumulate(group.begin(), group.end(), 0.0F);
    mean = sum + (index == 0 ? 0 : kHighPassPole * (mean - sum));
    band[index] = sum - mean;
  }
  const auto pattern = std::span(band).last(kPatternSize);
  std::array<float, kPeriodCount> correlations;
  celt::cross_correlate(pattern, band.data(), correlations);
  const float pattern_energy = celt::sum_squares(pattern);
  for (int start = 0; start < kPeriodCount; ++start) {
    const float energy = celt::sum_squares(std::span(band).subspan(start, kPatternSize));
    if (correlations[start] > kMinCorrelation * std::sqrt(energy * pattern_energy)) return true;
  }
  return false;
}

}  // namespace cuckoo::exporting
