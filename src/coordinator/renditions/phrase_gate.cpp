#include "coordinator/renditions/phrase_gate.h"

#include "audio/celt/vector_math.h"

#include <algorithm>
#include <cmath>

#include "coordinator/export/pitch.h"

namespace cuckoo::renditions {
namespace {

/// The gate is open for a consonant before and after a sung frame, and ramps beyond that.
constexpr int kLeadFrames = 4;
constexpr int kAttackFrames = 4;
constexpr int kHoldFrames = 7;
constexpr int kReleaseFrames = 8;
static_assert(kLeadFrames + kAttackFrames < kGateLookaheadFrames &&
              kHoldFrames + kReleaseFrames + 2 < kGateHistoryFrames);

}  // namespace

std::vector<bool> find_phrase_frames(std::span<const float> samples, PhraseThresholds thresholds) {
  std::vector<bool> are_in_phrase(samples.size() / kFrameSamples);
  bool was_sung = false;
  for (size_t index = 1; index < are_in_phrase.size(); ++index) {
    const auto frames = samples.subspan((index - 1) * kFrameSamples).first<2 * kFrameSamples>();
    const float power = celt::sum_squares(frames.last<kFrameSamples>()) / kFrameSamples;
    const bool is_sung = power > thresholds.loud_power ||
                         (power > thresholds.pitched_power && exporting::has_pitch(frames));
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
