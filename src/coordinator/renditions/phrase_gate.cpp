#include "coordinator/renditions/phrase_gate.h"

#include "audio/celt/vector_math.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace cuckoo::renditions {
namespace {

/// The gate is open for a consonant before and after a sung frame, and ramps beyond that.
constexpr int kLeadFrames = 4;
constexpr int kAttackFrames = 4;
constexpr int kHoldFrames = 7;
constexpr int kReleaseFrames = 8;
static_assert(kLeadFrames + kAttackFrames < kGateLookaheadFrames &&
              kHoldFrames + kReleaseFrames + 2 < kGateHistoryFrames);

/// Looks for a period of 2.7 to 16 ms, which can be a multiple of a high note's, in two frames.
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

}  // namespace

std::vector<bool> find_phrase_frames(std::span<const float> samples, PhraseThresholds thresholds) {
  std::vector<bool> are_in_phrase(samples.size() / kFrameSamples);
  bool was_sung = false;
  for (size_t index = 1; index < are_in_phrase.size(); ++index) {
    const auto frames = samples.subspan((index - 1) * kFrameSamples).first<2 * kFrameSamples>();
    const float power = celt::sum_squares(frames.last<kFrameSamples>()) / kFrameSamples;
    const bool is_sung =
        power > thresholds.loud_power || (power > thresholds.pitched_power && has_pitch(frames));
    are_in_phrase[index] = is_sung && was_sung;
    was_sung = is_sung;
  }
  return are_in_phrase;
}

void apply_phrase_gate(std::span<float> samples, PhraseThresholds thresholds, float rest_gain) {
  if (rest_gain == 1) return;
  const std::vector<bool> are_in_phrase = find_phrase_frames(samples, thresholds);
  const int frame_count = static_cast<int>(are_in_phrase.size());
  // At the start of each frame: 0 is open, and 1 is closed.
  std::vector<float> closures(frame_count + 1, 1);
  for (int sung = 0; sung < frame_count; ++sung) {
    if (!are_in_phrase[sung]) continue;
    for (int index = std::max(sung - kLeadFrames - kAttackFrames, 0);
         index <= std::min(sung + kHoldFrames + kReleaseFrames, frame_count); ++index) {
      const float attack = static_cast<float>(sung - kLeadFrames - index) / kAttackFrames;
      const float release = static_cast<float>(index - sung - kHoldFrames) / kReleaseFrames;
      closures[index] = std::min(closures[index], std::max({attack, release, 0.0F}));
    }
  }
  for (int index = 0; index < frame_count; ++index) {
    if (closures[index] == 0 && closures[index + 1] == 0) continue;
    const float gain = std::pow(rest_gain, closures[index]);
    const float slope = (std::pow(rest_gain, closures[index + 1]) - gain) / kFrameSamples;
    float* frame = &samples[size_t{kFrameSamples} * index];
    for (int offset = 0; offset < kFrameSamples; ++offset)
      frame[offset] *= gain + slope * static_cast<float>(offset);
  }
}

}  // namespace cuckoo::renditions
